package plural

import (
	"fmt"
	"strings"
)

// JoinNames returns the first of names, separated by commas, and counts the rest.
func JoinNames(names []string) string {
	const maxNameCount = 20
	if len(names) > maxNameCount {
		return fmt.Sprintf("%s, and %d more", strings.Join(names[:maxNameCount], ", "), len(names)-maxNameCount)
	}
	return strings.Join(names, ", ")
}
