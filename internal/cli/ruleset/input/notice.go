package input

import (
	"fmt"
	"slices"
	"strings"
)

// notice is the first example and the count of one kind of notice, so that a million
// converted lines give one line of output. The format string identifies the kind.
type notice struct {
	format, text string
	count        int
}

func (p *parser) addNotice(line int, format string, arguments ...any) {
	notices := p.source.notices
	if index := slices.IndexFunc(notices, func(n notice) bool { return n.format == format }); index >= 0 {
		notices[index].count++
		return
	}
	text := fmt.Sprintf("%s: line %d: %s", describePath(p.path), line, fmt.Sprintf(format, arguments...))
	p.source.notices = append(p.source.notices, notice{format, text, 1})
}

func (n *notice) String() string {
	if n.count == 1 {
		return n.text
	}
	return fmt.Sprintf("%s (and %d more like it)", n.text, n.count-1)
}

// KeyList prints the keys that one key was converted to.
type KeyList []string

func (keys KeyList) String() string {
	const maxPrintedCount = 4
	if len(keys) > maxPrintedCount {
		return fmt.Sprintf("%d keys from %q to %q", len(keys), keys[0], keys[len(keys)-1])
	}
	return strings.ReplaceAll(strings.Trim(fmt.Sprintf("%q", []string(keys)), "[]"), `" "`, `", "`)
}
