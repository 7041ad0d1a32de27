export JAVA_HOME := $(shell scripts/find-jdk)
MAVEN := mvn -B -ntp -T 1C

.PHONY: build demo test format clean

build:
	rm -rf cli/target/lib cli/target/*.jar
	$(MAVEN) -q -Dquick -Dmaven.test.skip -Pdistribution -pl cli -am package
	rm -rf lib
	mkdir -p bin lib
	cp cli/target/*.jar cli/target/lib/*.jar scripts/find-jdk lib/
	install cli/src/main/bash/mailrun bin/mailrun

demo: build
	bin/mailrun demo

test:
	$(MAVEN) spotless:check verify

format:
	$(MAVEN) -q spotless:apply

clean:
	$(MAVEN) -q clean
	rm -rf bin lib dist
