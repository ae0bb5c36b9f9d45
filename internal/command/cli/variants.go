package cli

import (
	"fmt"
	"path"
	"path/filepath"
	"strings"

	"rackswarm/internal/command/operator"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
)

// variantFlags divide the source of a release among the kinds of server.
type variantFlags struct {
	Variant        []string `help:"Give the files in this subdirectory of the source only to the servers with these labels, such as gpu=h100:engines/h100. The labels default match any other server. Files outside these directories go to all. Repeatable." placeholder:"LABELS:DIR" sep:"none"`
	AllowUnmatched bool     `help:"Publish although a server matches no variant, or several. It keeps its release."`
}

// parseVariants returns operator.PublishRequest.VariantDirectories.
func (f variantFlags) parseVariants() (map[string]string, error) {
	if len(f.Variant) > record.MaxVariantCount {
		return nil, fmt.Errorf("%d values of --variant exceed the limit of %d", len(f.Variant), record.MaxVariantCount)
	}
	directories := map[string]string{}
	for _, value := range f.Variant {
		name, directory, _ := strings.Cut(value, ":")
		if directory = path.Clean(strings.TrimSpace(directory)); directory == "." || !filepath.IsLocal(directory) {
			return nil, fmt.Errorf("--variant %q: expected LABELS:DIR, where DIR is a subdirectory of the source, and relative to it", value)
		}
		if name = strings.TrimSpace(name); name != record.DefaultVariant {
			labels, err := topology.ParseLabels(name)
			if err != nil {
				return nil, fmt.Errorf("--variant %q: %w", value, err)
			}
			name = string(labels)
		}
		if directories[name] != "" {
			return nil, fmt.Errorf("--variant is set twice for %s", name)
		}
		for _, other := range directories {
			if strings.HasPrefix(other, directory+"/") || strings.HasPrefix(directory, other+"/") {
				return nil, fmt.Errorf("--variant: one of the directories %q and %q contains the other", other, directory)
			}
		}
		directories[name] = directory
	}
	return directories, nil
}

// formatSizes returns a sentence for each variant, or one for a release without any.
func formatSizes(summary operator.Summary) string {
	if len(summary.Variants) == 0 {
		return summary.Sizes.String() + ".\n"
	}
	var text strings.Builder
	for _, variant := range summary.Variants {
		fmt.Fprintf(&text, "Variant %s has %s.\n", variant.Variant, variant.SizeReport)
	}
	return text.String()
}
