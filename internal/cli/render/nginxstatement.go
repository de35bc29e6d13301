package render

import (
	"iter"
	"net/netip"
	"strings"
)

const nginxSpaces = " \t\r\n"

// nginxArgument is a token of a statement. text lacks the quotes but keeps the escapes, and starts at textStart.
type nginxArgument struct {
	text             string
	start, textStart int
}

type nginxStatement struct {
	// block is the name of the enclosing block, or "" if the file does not show it, as when it has only entries.
	block      string
	arguments  []nginxArgument
	opensBlock bool
}

// listNginxStatements divides content as ngx_conf_read_token does. It accepts any text, and yields the statements that
// end in ";" or "{". The arguments are valid only until the next one.
func listNginxStatements(content string) iter.Seq[nginxStatement] {
	return func(yield func(nginxStatement) bool) {
		blocks := []string{""}
		var arguments []nginxArgument
		for offset := 0; offset < len(content); offset++ {
			switch character := content[offset]; character {
			case ' ', '\t', '\r', '\n':
			case '#':
				comment, _, _ := strings.Cut(content[offset:], "\n")
				offset += len(comment)
			case '}':
				blocks, arguments = blocks[:max(len(blocks)-1, 1)], arguments[:0]
			case ';', '{':
				if len(arguments) == 0 {
					arguments = append(arguments, nginxArgument{start: -1, textStart: -1})
				} else if !yield(nginxStatement{blocks[len(blocks)-1], arguments, character == '{'}) {
					return
				}
				if character == '{' {
					blocks = append(blocks, arguments[0].text)
				}
				arguments = arguments[:0]
			default:
				argument, end := readNginxArgument(content, offset)
				arguments, offset = append(arguments, argument), end-1
			}
		}
	}
}

// readNginxArgument returns the token at start, and the offset after it.
func readNginxArgument(content string, start int) (_ nginxArgument, end int) {
	textStart, delimiters := start, nginxSpaces+";{"
	if content[start] == '"' || content[start] == '\'' {
		textStart, delimiters = start+1, content[start:start+1]
	}
	for end = textStart; end < len(content) && strings.IndexByte(delimiters, content[end]) < 0; end++ {
		if content[end] == '\\' || strings.HasPrefix(content[end:], "${") {
			end++
		}
	}
	end = min(end, len(content))
	return nginxArgument{content[textStart:end], start, textStart}, end + textStart - start
}

// isNginxSyntax reports whether nginx takes the argument at position for a parameter, a modifier or a regular
// expression.
func (s nginxStatement) isNginxSyntax(position int) bool {
	name, text := s.arguments[0].text, s.arguments[position].text
	switch {
	case position > 0 && name == "server_name":
		return strings.HasPrefix(text, "~")
	case position == 1 && name == "location" && s.opensBlock:
		return len(s.arguments) > 2 || strings.IndexAny(text, "~=@") == 0
	case position > 0 || s.opensBlock || len(s.arguments) > 2:
		return false
	}
	canBeMap, canBeGeo := s.block != "geo", s.block != "map"
	if len(s.arguments) == 1 {
		return canBeMap && (text == "hostnames" || text == "volatile") ||
			canBeGeo && (text == "ranges" || text == "proxy_recursive")
	} else if text == "proxy" || text == "delete" {
		// These take a network or a range. With any other value, the file loads only as a map.
		addresses := strings.FieldsFunc(s.arguments[1].text, func(r rune) bool { return r == '/' || r == '-' })
		_, err := netip.ParseAddr(append(addresses, "")[0])
		return s.block == "geo" || canBeGeo && err == nil
	}
	return text == "default" || text == "include" || canBeMap && strings.IndexAny(text, `~\`) == 0
}
