export JAVA_HOME := $(shell scripts/find-jdk)
MAVEN := mvn -B -ntp -T 1C
ARCHIVE = mailrun-$(shell sed -n 's|^  <version>\(.*\)</version>|\1|p' pom.xml)
# Training the server's cache takes most of a build; AOT_CACHES=client skips it.
AOT_CACHES ?= client server
# The directory of ruff, mypy and pytest, which scripts/install-python-tools fills.
export PYTHON_TOOLS ?= $(HOME)/.cache/mailrun/python/bin

.PHONY: build demo dist check test format clean

build:
	rm -rf clients/cli/target/lib clients/cli/target/*.jar clients/kafka/target/lib clients/kafka/target/*.jar
	$(MAVEN) -q -Dquick -Dmaven.test.skip -Pdistribution -pl clients/cli,clients/kafka -am package
	rm -rf lib
	mkdir -p bin lib/kafka
	cp clients/kafka/target/*.jar lib/
	cp clients/kafka/target/lib/*.jar lib/kafka/
	cp clients/cli/target/*.jar clients/cli/target/lib/*.jar scripts/find-jdk scripts/create-aot-cache lib/
	install clients/cli/src/main/bash/mailrun bin/mailrun
	-lib/create-aot-cache $(AOT_CACHES)

demo: build
	bin/mailrun demo

# The archive has no caches, so the server's is not trained.
dist: AOT_CACHES = client
dist: build
	rm -rf dist
	$(MAVEN) -q -Dquick -Dmaven.test.skip -Psdk-artifacts -pl clients/spring-boot-starter-test -am deploy
	scripts/create-wheel $(ARCHIVE:mailrun-%=%) dist/python
	scripts/create-archive $(ARCHIVE)

# The inner loop: formatting, compilation and the tests that need no cluster, browser or simulator.
check:
	$(MAVEN) -Dquick -DforkCount=0.25C -pl '!tools/simulator-tests,!tools/python-tests,!clients/cli' spotless:check test

# Without "clean", classes of a quick build would count as up to date and escape the linters.
test:
	$(MAVEN) clean spotless:check verify

format:
	$(MAVEN) -q spotless:apply
	$(MAVEN) -q -f examples/spring-shipments -Plint spotless:apply
	-$(PYTHON_TOOLS)/ruff format -q --no-cache

clean:
	$(MAVEN) -q clean
	rm -rf bin lib dist
