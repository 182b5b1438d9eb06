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
set -euo pipefail
trap 'exit 0' USR1

bundle=${1:?give the folder that "carousel bundle worker" made}
shift
limits=(--cores "$SLURM_CPUS_ON_NODE")
if [[ ${SLURM_MEM_PER_NODE:-0} != 0 ]]; then
    limits+=(--memory "${SLURM_MEM_PER_NODE}MiB")
elif [[ ${SLURM_MEM_PER_CPU:-0} != 0 ]]; then
    limits+=(--memory "$((SLURM_MEM_PER_CPU * SLURM_CPUS_ON_NODE))MiB")
fi
# The worker starts no task that would outlast the job. Slurm sets the variable from 23.02 on.
end=${SLURM_JOB_END_TIME:-$(SLURM_TIME_FORMAT=%s squeue -h -t R -j "$SLURM_JOB_ID" -o '%A %e' |
    sed -n "s/^$SLURM_JOB_ID //p" || true)}
if [[ $end =~ ^[0-9]+$ ]]; then
    left_s=$((end - $(date +%s) - 30))
    limits+=(--deadline "$((left_s > 0 ? left_s : 0))s")
fi

# With --signal=B:USR1@N, Slurm signals only this process, so the worker takes its place.
exec carousel worker --cluster "$bundle" --idle-timeout 10m "${limits[@]}" "$@"
