apiVersion: v2
name: mailrun
description: A durable workflow engine in which every run owns a durable mailbox
version: 0.5.0-SNAPSHOT
appVersion: 0.5.0-SNAPSHOT
# The gateways' preStop hook needs the sleep action.
kubeVersion: ">=1.30.0-0"
