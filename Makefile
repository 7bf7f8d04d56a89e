# A thin wrapper over the presets in CMakePresets.json.
PRESET ?= release
PREFIX ?= /usr/local
BUILD_DIRECTORY := $(if $(filter release,$(PRESET)),build,build-$(PRESET))
JOB_COUNT ?= $(shell nproc)
PYTHON := /usr/bin/python3

.PHONY: all configure install package image demo test test-quick test-slow lint clean

all: configure
	cmake --build $(BUILD_DIRECTORY) --parallel $(JOB_COUNT) \
	  --target coldpage coldpage-store coldpage-bench coldpage_library

configure:
	scripts/install_packages.sh build
	cmake --preset $(PRESET) --log-level=WARNING

install: all
	cmake --install $(BUILD_DIRECTORY) --prefix "$(PREFIX)"

package: all
	scripts/install_packages.sh package
	cd $(BUILD_DIRECTORY) && cpack

image: all
	scripts/install_packages.sh image
	scripts/build_image.sh $(BUILD_DIRECTORY) $(BUILD_DIRECTORY)/image

demo: all
	PYTHONPATH=tools/workload:tests $(PYTHON) -u tools/demo/demo.py

test: configure
	scripts/install_packages.sh test package image
	scripts/install_npm_packages.sh
	cmake --build $(BUILD_DIRECTORY) --parallel $(JOB_COUNT)
	ctest --test-dir $(BUILD_DIRECTORY) --parallel $(JOB_COUNT) --output-on-failure --timeout 900
	COLDPAGE_BUILD_DIRECTORY=$(BUILD_DIRECTORY) $(PYTHON) -m pytest --numprocesses=auto --maxprocesses=8 \
	  -m 'not slow and not load'

# For use while editing: the C++ tests, and the suites of the CLI, the nodes and the extension.
test-quick: configure
	scripts/install_packages.sh test
	cmake --build $(BUILD_DIRECTORY) --parallel $(JOB_COUNT)
	ctest --test-dir $(BUILD_DIRECTORY) --parallel $(JOB_COUNT) --output-on-failure --timeout 900
	COLDPAGE_BUILD_DIRECTORY=$(BUILD_DIRECTORY) $(PYTHON) -m pytest --numprocesses=auto --maxprocesses=8 \
	  -m 'not slow and not load' tests/cli tests/cluster tests/extension

test-slow: all
	scripts/install_packages.sh test
	scripts/install_npm_packages.sh
	JOB_COUNT=$(JOB_COUNT) scripts/build_previous_release.sh
	COLDPAGE_BUILD_DIRECTORY=$(BUILD_DIRECTORY) $(PYTHON) -m pytest --numprocesses=auto --maxprocesses=8 \
	  -m 'slow and not load'
	COLDPAGE_BUILD_DIRECTORY=$(BUILD_DIRECTORY) $(PYTHON) -m pytest -m load

lint: configure
	scripts/install_packages.sh ci
	scripts/install_npm_packages.sh
	cmake --build build --parallel $(JOB_COUNT)
	scripts/lint.sh

clean:
	rm -rf build build-*
