export JAVA_HOME := $(shell scripts/find-jdk)
MAVEN := mvn -B -ntp -T 1C
ARCHIVE = mailrun-$(shell sed -n 's|^  <version>\(.*\)</version>|\1|p' pom.xml)
# Training the server's cache takes most of a build; AOT_CACHES=client skips it.
AOT_CACHES ?= client server

.PHONY: build demo dist test format clean

build:
	rm -rf clients/cli/target/lib clients/cli/target/*.jar
	$(MAVEN) -q -Dquick -Dmaven.test.skip -Pdistribution -pl clients/cli -am package
	rm -rf lib
	mkdir -p bin lib
	cp clients/cli/target/*.jar clients/cli/target/lib/*.jar scripts/find-jdk scripts/create-aot-cache lib/
	install clients/cli/src/main/bash/mailrun bin/mailrun
	-lib/create-aot-cache $(AOT_CACHES)

demo: build
	bin/mailrun demo

dist: build
	rm -rf dist
	$(MAVEN) -q -Dquick -Dmaven.test.skip -Psdk-artifacts -pl clients/testkit -am deploy
	mkdir dist/$(ARCHIVE)
	cp -R bin lib docs README.md CHANGELOG.md LICENSE dist/maven dist/$(ARCHIVE)
	rm -f dist/$(ARCHIVE)/lib/*.aot
	tar -C dist -czf dist/$(ARCHIVE).tar.gz $(ARCHIVE)
	rm -r dist/$(ARCHIVE)

test:
	$(MAVEN) spotless:check verify

format:
	$(MAVEN) -q spotless:apply

clean:
	$(MAVEN) -q clean
	rm -rf bin lib dist
