apiVersion: v2
name: coldpage
description: Query nodes for SQLite databases in object storage
type: application
version: 0.4.0
appVersion: 0.4.0
kubeVersion: ">=1.27.0-0"
