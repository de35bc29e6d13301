package input

import (
	"fmt"
	"strings"
)

// noticeSet holds the first example and the count of each kind of notice, so that
// a million converted lines give one line of output.
type noticeSet struct {
	// byFormat maps the format string, which identifies a kind, to its member of ordered.
	byFormat map[string]*notice
	ordered  []*notice
}

type notice struct {
	text  string
	count int
}

func (p *parser) addNotice(line int, format string, arguments ...any) {
	if earlier := p.notices.byFormat[format]; earlier != nil {
		earlier.count++
		return
	}
	text := fmt.Sprintf("%s: line %d: %s", describePath(p.path), line, fmt.Sprintf(format, arguments...))
	p.notices.byFormat[format] = &notice{text: text, count: 1}
	p.notices.ordered = append(p.notices.ordered, p.notices.byFormat[format])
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
