#!/bin/bash
# hpss.sh stage|poll|release PATH...     Copies from HPSS to a scratch folder: see README.md.
set -euo pipefail
verb=$1 root=${CAROUSEL_ROOT%/}
shift

# `release` removes files, so the root must never be a mount of the archive itself.
if [[ ! -d $root/.carousel-scratch ]]; then
    echo "$root is not mounted, or lacks the folder .carousel-scratch" >&2
    exit 1
fi

# hsi reads its argument as a command line, in which other characters could begin a command.
is_plain() { [[ ${1#"$root"} =~ ^[A-Za-z0-9/._+=-]+$ ]]; }

# Sets `draft`, where a file's copy is written, and `note`, which names the request that fetched it.
# A copy counts only for that request, since the file may have been written anew before the next.
# A note is named after its copy's inode, so it can be written before the copy is in its place.
# Each has its own draft, since a gateway that was paused may still write beside its standby.
locate() {
    stem=$root/.carousel-scratch/$(sha256sum <<<"$1" | cut -c -32)
    draft=$stem.draft.$CAROUSEL_REQUEST.$$ gate=$stem.gate.$CAROUSEL_REQUEST.$$ note=$stem.request
}

# Removes this run's draft once it and its hsi have ended. A cancel kills their whole process group.
tidy_afterwards() {
    exec 9> >(setsid sh -c 'read -r _; rm -rf -- "$1"/*."$2"' sh \
        "$root/.carousel-scratch" "$CAROUSEL_REQUEST.$$")
}

# A draft reaches its place through a folder, its gate. Whoever ends first removes the others' gates,
# so that none can put older bytes in its copy's place. They then begin again.
fetch() {
    is_plain "$1" && locate "$1" && mkdir "$gate" || return
    if hsi -q "get $draft : ${1#"$root"}" >&2 && mv "$draft" "$gate/copy" && mkdir -p "${1%/*}" &&
        inode=$(stat -c %i "$gate/copy") && echo "$CAROUSEL_REQUEST" >"$note$inode" &&
        close_other_gates && mv "$gate/copy" "$1"; then
        rm -rf -- "$gate"
    else
        [[ ! -d $gate ]] && fetch "$1"
    fi
}

close_other_gates() {
    for other in "$stem".gate.*; do [[ $other == "$gate" ]] || rm -rf -- "$other" || return; done
}

is_fetched() {  # by this request or, if a poll names none, by any
    [[ -f $1 && -z $CAROUSEL_REQUEST ]] && return
    [[ -f $1 ]] && locate "$1" && note+=$(stat -c %i "$1") &&
        [[ -f $note && $(<"$note") == "$CAROUSEL_REQUEST" ]]
}

case $verb in
stage) tidy_afterwards && for path; do fetch "$path" || exit; done ;;
release) for path; do locate "$path" && rm -f -- "$path" && rm -rf -- "$stem".*; done ;;
poll)
    for path; do
        if ! is_plain "$path"; then
            echo "failed hsi could misread this name"
        elif is_fetched "$path"; then
            echo online
        else
            echo offline
        fi
    done
    ;;
*) echo "unknown verb $verb" >&2 && exit 2 ;;
esac
