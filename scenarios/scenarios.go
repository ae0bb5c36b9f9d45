// Package scenarios holds the lab's built-in scenario files.
package scenarios

import "embed"

// Files holds the profiles at its root, and the other scenarios in directories by topic.
//
//go:embed *.toml */*.toml
var Files embed.FS
