#!/bin/bash
# lustre.sh stage|poll|release|cancel PATH...     Tape behind Lustre HSM: see README.md.
set -euo pipefail
verb=$1
shift

state_of() {
    local action flags
    # The action comes first: a restore that ends between the two calls is then seen as done.
    if ! action=$(lfs hsm_action "$1" 2>&1); then
        echo "failed ${action//$'\n'/ }"
    elif ! flags=$(lfs hsm_state "$1" 2>&1); then
        echo "failed ${flags//$'\n'/ }"
    elif [[ ${flags#"$1"} != *released* ]]; then
        echo online
    elif [[ ${flags#"$1"} == *lost* ]]; then
        echo "failed the archive has lost it"
    elif [[ ${action#"$1"} == *RESTORE* ]]; then
        echo waiting
    else
        echo offline
    fi
}

# Lustre refuses a request of over 52 files.
in_parts() { printf '%s\0' "${@:2}" | xargs -0 -n 50 lfs "$1"; }

# Lustre refuses to release a file that has no sound copy on tape, or that is to stay on disk.
release() {
    local path flags sound=()
    for path; do
        flags=$(lfs hsm_state "$path")
        [[ ${flags#"$path"} != *archived* || ${flags#"$path"} =~ dirty|lost|never_release ]] ||
            sound+=("$path")
    done
    ((${#sound[@]} == 0)) || in_parts hsm_release "${sound[@]}"
}

case $verb in
stage) in_parts hsm_restore "$@" ;;
cancel) in_parts hsm_cancel "$@" ;;
release) release "$@" ;;
poll)
    lfs getname "$CAROUSEL_ROOT" >/dev/null # fails while Lustre is not mounted
    for path; do state_of "$path"; done
    ;;
*) echo "unknown verb $verb" >&2 && exit 2 ;;
esac
