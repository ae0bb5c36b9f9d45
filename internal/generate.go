// Package internal holds what applies to every package below it: the protobuf
// generator, and the test of the import layering.
package internal

// Generated code is committed, so only a change to a .proto file needs protoc.
//go:generate sh -c "cd .. && protoc --plugin=protoc-gen-go=$(go tool -n protoc-gen-go) --go_out=. --go_opt=paths=source_relative $(find internal -name '*.proto')"
