PYTHON ?= $(firstword $(shell command -v python3.11) python3)
VENV ?= .venv
BIN := $(VENV)/bin

# A test runs several peer processes, and a slow test more of them, so each worker gets two or three cores.
CORE_COUNT := $(shell nproc 2>/dev/null || echo 2)
PYTEST := $(BIN)/pytest --dist worksteal

.PHONY: demo test test-slow test-all lint spec check

demo: $(VENV)/.installed
	$(BIN)/swarmledger demo

test: $(VENV)/.installed-dev
	$(PYTEST) -n $$(($(CORE_COUNT) / 2 + 1)) -m "not slow"

test-slow: $(VENV)/.installed-dev $(VENV)/.installed-examples
	$(PYTEST) -n $$(($(CORE_COUNT) / 3 + 1)) -m slow

test-all: test test-slow

# mypy reads PyTorch's annotations to check the adapter.
lint: $(VENV)/.installed-dev $(VENV)/.installed-torch
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy

spec: $(VENV)/.installed
	$(BIN)/python spec/check.py

check: $(VENV)/.installed
	$(BIN)/python -m checker run

$(BIN)/pip:
	@$(PYTHON) -c 'import sys; sys.exit(0 if sys.version_info >= (3, 11) else "swarmledger needs Python 3.11 or later; pass PYTHON=PATH")'
	$(PYTHON) -m venv $(VENV)

$(VENV)/.installed: pyproject.toml | $(BIN)/pip
	$(BIN)/pip install --quiet --disable-pip-version-check --editable .
	touch $@

$(VENV)/.installed-dev: pyproject.toml | $(BIN)/pip
	$(BIN)/pip install --quiet --disable-pip-version-check --editable '.[dev]'
	touch $(VENV)/.installed $@

$(VENV)/.installed-torch: | $(BIN)/pip
	$(BIN)/pip install --quiet --disable-pip-version-check torch==2.13.0
	touch $@

# PyTorch comes first, so that the frameworks do not select another build of it.
$(VENV)/.installed-examples: pyproject.toml | $(VENV)/.installed-torch
	$(BIN)/pip install --quiet --disable-pip-version-check --editable '.[examples]'
	touch $@
