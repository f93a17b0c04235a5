PYTHON ?= $(firstword $(shell command -v python3.11) python3)
VENV ?= .venv
BIN := $(VENV)/bin

# The tests start thousands of processes, and without cached bytecode each would compile the package again.
unexport PYTHONDONTWRITEBYTECODE

# A slow test runs many peer processes, so each of its workers gets two cores.
CORE_COUNT := $(shell nproc 2>/dev/null || echo 2)
PYTEST := $(BIN)/pytest --dist worksteal

.PHONY: demo test test-slow test-all test-simulated test-nnunet install-all lint spec check

demo: $(VENV)/.installed
	$(BIN)/swarmledger demo

test: $(VENV)/.installed-dev
	$(PYTEST) -n $(CORE_COUNT) -m "not slow" $(PYTEST_ARGUMENTS)

test-slow: install-all
	$(PYTEST) -n $$(($(CORE_COUNT) / 2 + 1)) -m slow $(PYTEST_ARGUMENTS)

test-all: test test-slow

# The short and long tests that need neither real time nor PyTorch.
test-simulated: $(VENV)/.installed-dev
	$(PYTEST) -n $(CORE_COUNT) tests/merge tests/simulator $(PYTEST_ARGUMENTS)

test-nnunet: $(VENV)/nnunet/.installed
	$(VENV)/nnunet/bin/python -m pytest tests/agent/test_nnunet.py $(PYTEST_ARGUMENTS)

install-all: $(VENV)/.installed-examples

# mypy reads PyTorch's annotations to check the adapter.
lint: $(VENV)/.installed-dev $(VENV)/.installed-torch
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy

spec:
	$(PYTHON) spec/check.py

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
	$(BIN)/pip install --quiet --disable-pip-version-check --editable '.[dev,examples]'
	touch $(VENV)/.installed $(VENV)/.installed-dev $@

# nnU-Net extends the environment in a directory of its own: its torchvision would break the import of Transformers.
$(VENV)/nnunet/.installed: | $(VENV)/.installed-dev $(VENV)/.installed-torch
	$(BIN)/python -m venv --without-pip $(@D)
	$(BIN)/python -c 'import site; print(f"import site; site.addsitedir({site.getsitepackages()[0]!r})")' \
		>"$$($(@D)/bin/python -c 'import site; print(site.getsitepackages()[0])')/parent.pth"
	$(@D)/bin/python -m pip install --quiet --disable-pip-version-check nnunetv2==2.8.1 torch==2.13.0
	touch $@
