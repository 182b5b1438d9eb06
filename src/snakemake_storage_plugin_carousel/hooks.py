"""What the plug-in needs of Snakemake, and its interface has no call for.

A copy from tape lies in Snakemake's storage folder, and not at the path that the Snakefile gives.
These hooks let rules match it by that path, and let tools use the declared files beside it. The
last has a job run again once such a file has been corrected.
"""

import atexit
import contextlib
import os
import shutil
from collections.abc import Iterable, Iterator
from functools import cache
from pathlib import Path
from typing import Any


@cache
def install(kind: type) -> None:
    """`kind` is the class of the plug-in's storage objects."""
    _let_files_stay_in_place(kind)
    _match_rules_by_given_path(kind)
    _keep_neighbours_together(kind)
    _note_versions_of_inputs(kind)


def _let_files_stay_in_place(kind: type) -> None:
    """Snakemake forgets the storage of a path whose local path is that path itself, and it asserts
    that a plain file has no storage object.
    """
    from snakemake.io import AnnotatedString, _IOFile
    from snakemake.path_modifier import PathModifier

    def modify(modifier: Any, *args: Any, **keys: Any) -> Any:
        return modifier.apply_default_storage(plain_modify(modifier, *args, **keys))

    def clone_flags(file: Any, other: Any, skip_storage_object: bool = False) -> None:
        if not isinstance(other.storage_object, kind):
            plain_clone_flags(file, other, skip_storage_object)
            return
        file._file = AnnotatedString(file._file)
        file._file.flags = other.flags.copy()
        if skip_storage_object:
            del file._file.flags["storage_object"]

    plain_modify, PathModifier.modify = PathModifier.modify, modify
    plain_clone_flags, _IOFile.clone_flags = _IOFile.clone_flags, clone_flags


def _match_rules_by_given_path(kind: type) -> None:
    """An output with wildcards stands in the working folder, and may also make a file of tape."""
    from snakemake.output_index import OutputIndex
    from snakemake.rules import Rule

    def given(file: Any) -> list[str]:
        return [it.query for it in _relative_on_tape([file], kind)]

    def match_producers(index: Any, file: Any) -> Any:
        return set().union(*(plain_match(index, it) for it in (file, *given(file))))

    def get_wildcards(rule: Any, file: Any, *args: Any, **keys: Any) -> Any:
        name = next(filter(rule.is_producer, given(file)), file)
        return plain_wildcards(rule, name, *args, **keys)

    plain_match, OutputIndex.match_producers = OutputIndex.match_producers, match_producers
    plain_wildcards, Rule.get_wildcards = Rule.get_wildcards, get_wildcards


def _keep_neighbours_together(kind: type) -> None:
    """A tool may read `{input}.bai`, or write it, where the rule declares that as a local file."""
    from snakemake.dag import DAG
    from snakemake.jobs import Job

    def beside_copies(job: Any, files: Iterable[Any]) -> Iterator[tuple[Path, Path]]:
        copies = _relative_on_tape([*job.input, *job.output], kind)
        folders = {Path(it.query).parent: it.local_path().parent for it in copies}
        for path in (Path(it) for it in files if not it.is_storage):
            if path.parent in folders:
                yield path, folders[path.parent] / path.name

    async def prepare(job: Any) -> None:
        await plain_prepare(job)
        for _, twin in beside_copies(job, job.output):
            if not twin.is_dir():
                twin.unlink(missing_ok=True)  # or it would pass for this job's work
        for own, twin in beside_copies(job, job.input):
            if own.is_file():
                _lend(own, twin)

    async def check_and_touch_output(dag: Any, job: Any, *args: Any, **keys: Any) -> Any:
        for own, twin in beside_copies(job, job.output):
            if twin.is_file() and not os.path.lexists(own):
                shutil.move(twin, own)
        return await plain_check(dag, job, *args, **keys)

    plain_prepare, Job.prepare = Job.prepare, prepare
    plain_check, DAG.check_and_touch_output = DAG.check_and_touch_output, check_and_touch_output


def _note_versions_of_inputs(kind: type) -> None:
    """Snakemake runs a job again if the list of its inputs differs from the one that it noted.

    A time would not do: a job that has read the old content may end after the correction.
    """
    from snakemake.persistence import PersistenceBase

    def inputs(persistence: Any, job: Any) -> list[str]:
        stored: Iterator[Any] = (it.storage_object for it in job.input if it.is_storage)
        ours: Iterator[Any] = (it for it in stored if isinstance(it, kind))
        versions = (f"{it.query}, version {it.version}" for it in ours if it.version)
        return [*plain_inputs(persistence, job), *sorted(versions)]

    plain_inputs, PersistenceBase._input = PersistenceBase._input, inputs


def _relative_on_tape(files: Iterable[Any], kind: type) -> Iterator[Any]:
    stored: Iterator[Any] = (getattr(it, "flags", {}).get("storage_object") for it in files)
    return (it for it in stored if isinstance(it, kind) and it.is_relative_on_tape)  # type: ignore[attr-defined]


def _lend(own: Path, twin: Path) -> None:
    """Link to a user's file, and never to a folder, until this process ends."""
    twin.parent.mkdir(parents=True, exist_ok=True)
    if twin.is_symlink() and twin.readlink() == own.absolute():
        return
    twin.unlink(missing_ok=True)
    with contextlib.suppress(FileExistsError):  # another job has just made it
        twin.symlink_to(own.absolute())
        atexit.register(twin.absolute().unlink, missing_ok=True)
