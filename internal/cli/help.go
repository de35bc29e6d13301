package cli

import (
	"regexp"

	"github.com/alecthomas/kong"
)

// printHelp prints the help of the selected command. For a group of commands it
// adds the first example of each, and the help of the default one.
func printHelp(options kong.HelpOptions, parsed *kong.Context) error {
	group := parsed.Selected()
	if group != nil && group.Parent.DefaultCmd == group {
		group = group.Parent
	}
	if group == nil || len(group.Children) == 0 {
		return kong.DefaultHelpPrinter(options, parsed)
	}
	page := *group
	page.Detail = "Examples:\n"
	if page.DefaultCmd != nil {
		page.Detail, page.Flags = page.DefaultCmd.Detail, page.DefaultCmd.Flags
	}
	for _, command := range page.Children {
		if command != page.DefaultCmd {
			page.Detail += firstExamplePattern.FindString(command.Detail)
		}
	}
	parsed.Path = append(parsed.Path, &kong.Path{Command: &page})
	return kong.DefaultHelpPrinter(options, parsed)
}

var firstExamplePattern = regexp.MustCompile(`\n\tepilog .*`)
