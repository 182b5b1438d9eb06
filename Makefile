# Each target sets up what it needs in .venv. Only `open-bugs` needs root. None starts a system service.
PYTHON ?= python3
VENV ?= .venv
export PATH := $(abspath $(VENV))/bin:$(PATH)
# An editable install has no bytecode, so under PYTHONDONTWRITEBYTECODE every process would compile the source.
COMPILE = @$(VENV)/bin/python -m compileall -q -j0
PYTEST = $(VENV)/bin/pytest --numprocesses=auto --maxprocesses=26 --dist=worksteal -rfEs

.PHONY: demo install test slow-tests list-slow-tests open-bugs lint etcd

demo: install
	$(VENV)/bin/carousel demo

install: $(VENV)/installed etcd
	$(COMPILE) src

test: $(VENV)/installed-dev etcd
	$(COMPILE) src checker tests/support
	$(PYTEST) -m "not slow and not open_bug" $(TESTS)

slow-tests: $(VENV)/installed-dev etcd
	$(COMPILE) src checker tests/support
	$(PYTEST) -m "slow and not open_bug" $(TESTS)

# Runs all tests, and writes the list of the slow ones anew.
list-slow-tests: $(VENV)/installed-dev etcd
	$(PYTEST) -m "not open_bug" --durations=0 --durations-min=6 > $(VENV)/durations
	awk '/^[0-9.]+s (setup|call) / {sub(/\[.*/, "", $$3); print $$3}' $(VENV)/durations | LC_ALL=C sort -u > tests/slow.txt

# The known issues that take a real cluster to show. Each is expected to fail. These need root.
open-bugs: $(VENV)/installed-dev etcd
	$(COMPILE) src
	$(VENV)/bin/pytest --numprocesses=auto --maxprocesses=12 -m open_bug -rxXs tests/open_bugs

lint: $(VENV)/installed-dev
	$(VENV)/bin/ruff check .
	$(VENV)/bin/ruff format --check .
	$(VENV)/bin/mypy

# Without etcd the demo runs one coordinator, so a failure here is reported and is not fatal.
etcd: $(VENV)/bin/pip
	@command -v etcd >/dev/null || scripts/unpack-etcd $(VENV)/bin \
		|| echo "etcd could not be fetched: install etcd 3.5.6 or later for more than one coordinator"

$(VENV)/bin/pip:
	scripts/make-venv $(PYTHON) $(VENV)

$(VENV)/installed: pyproject.toml requirements.lock | $(VENV)/bin/pip
	$(VENV)/bin/pip install --quiet --disable-pip-version-check --constraint requirements.lock --editable .
	touch $@

$(VENV)/installed-dev: pyproject.toml requirements.lock | $(VENV)/bin/pip
	$(VENV)/bin/pip install --quiet --disable-pip-version-check --constraint requirements.lock --editable '.[dev]'
	touch $@ $(VENV)/installed
