#!/bin/bash
# A Tape Carousel pilot for Slurm. BUNDLE comes from `carousel bundle worker --to BUNDLE`, and
# `carousel` must be on the PATH that sbatch passes on. Later arguments go to `carousel worker`.
#
#   sbatch --array=1-100 worker.sbatch BUNDLE --pool grid
#
#SBATCH --job-name=carousel
#SBATCH --nodes=1
#SBATCH --ntasks=1
#SBATCH --cpus-per-task=8
#SBATCH --mem=16G
#SBATCH --time=24:00:00
#SBATCH --requeue
# Drain an hour before the limit. Make this longer than a task takes.
#SBATCH --signal=B:USR1@3600
set -euo pipefail
trap 'exit 0' USR1

bundle=${1:?give the folder that "carousel bundle worker" made}
shift
limits=(--cores "$SLURM_CPUS_ON_NODE")
if [[ ${SLURM_MEM_PER_NODE:-0} != 0 ]]; then
    limits+=(--memory "${SLURM_MEM_PER_NODE}MiB")
fi
if [[ -n ${SLURM_JOB_END_TIME:-} ]]; then # Slurm 23.02 and later
    left_s=$((SLURM_JOB_END_TIME - $(date +%s) - 30))
    limits+=(--deadline "$((left_s > 0 ? left_s : 0))s")
fi

# With B:, Slurm signals only this process, so the worker has to take its place.
exec carousel worker --cluster "$bundle" --idle-timeout 10m "${limits[@]}" "$@"
