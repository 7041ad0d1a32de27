export JAVA_HOME := $(shell scripts/find-jdk)
MAVEN := mvn -B -ntp -T 1C

.PHONY: test format clean

test:
	$(MAVEN) spotless:check verify

format:
	$(MAVEN) -q spotless:apply

clean:
	$(MAVEN) -q clean
	rm -rf bin lib dist
