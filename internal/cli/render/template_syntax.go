package render

import (
	"crypto/rand"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"
)

// Quotes keep text one argument, but nginx and HAProxy remove them before they look at it. So some arguments are syntax
// in some positions, however they are written: "default" is a pool's name as the value of an nginx map, and routes
// every unknown host as its key. A function cannot know the position of its result. So each action marks such an
// argument, and checkMarkedArguments then judges it by the output around it.

// argumentMarker precedes an argument for which canBeSyntax holds. It is random so that no stored value equals it.
var argumentMarker = rand.Text()

var (
	// proxySyntaxPattern matches a template that may have a statement of nginx or an ACL of HAProxy.
	proxySyntaxPattern = regexp.MustCompile(`;|\bacl\s|\s\{\s`)
	nginxKeywords      = []string{
		"default", "include", "hostnames", "volatile", "delete", "proxy", "proxy_recursive", "ranges",
	}
	// nginxSyntaxPattern matches an argument for which isNginxSyntax can hold.
	nginxSyntaxPattern = regexp.MustCompile(`^"?([~=@^\\]|(` + strings.Join(nginxKeywords, "|") + `)"?([\s;]|$))`)
	// haproxyFlagPattern matches a flag of an ACL, or the end of one.
	haproxyFlagPattern = regexp.MustCompile(`^'?(-[^0-9]|\}')`)
	// haproxyACLPattern matches a line up to a position within an ACL.
	haproxyACLPattern = regexp.MustCompile(`^\s*acl\s|\s\{\s[^}]*$`)
)

// errArgumentIsSyntax reports stored text that the proxy would not take for text.
var errArgumentIsSyntax = errors.New("takes it for syntax")

// canStartSyntax tests only the first character of text, which may be quoted. This spares most arguments the patterns.
func canStartSyntax(text string) bool {
	unquoted := strings.TrimLeft(text, `"'`)
	return unquoted != "" && strings.ContainsRune(`dihvpr~=@^\-}`, rune(unquoted[0]))
}

// canBeSyntax reports whether text, which may be quoted, starts with an argument that is syntax in some position.
func canBeSyntax(text string) bool {
	if !canStartSyntax(text) {
		return false
	}
	// Words such as "host-1" and "pool-a" are spared the patterns too.
	unquoted := strings.TrimLeft(text, `"'`)
	isCandidate := !unicode.IsLetter(rune(unquoted[0])) ||
		slices.ContainsFunc(nginxKeywords, func(keyword string) bool { return strings.HasPrefix(unquoted, keyword) })
	return isCandidate && (nginxSyntaxPattern.MatchString(text) || haproxyFlagPattern.MatchString(text))
}

// canContainSyntax reports whether canBeSyntax holds anywhere in text that an argument of either proxy can start.
func canContainSyntax(text string) bool {
	// maxSyntaxLength exceeds every match of canBeSyntax. It keeps the time linear in a long run of quotes.
	const maxSyntaxLength = 32
	isStart := true
	for offset := range len(text) {
		if isStart && canBeSyntax(text[offset:min(offset+maxSyntaxLength, len(text))]) {
			return true
		}
		switch text[offset] {
		case ' ', '\t', '\r', '\n', ';', '{', '}', '"', '\'':
			isStart = true
		default:
			isStart = false
		}
	}
	return false
}

// checkMarkedArguments returns content without its markers, and fails if a marked argument is syntax in its position.
func checkMarkedArguments(content string) (string, error) {
	content, offsets := removeMarkers(content)
	isMarked := map[int]bool{}
	for _, offset := range offsets {
		isMarked[offset] = true
		rest, _, _ := strings.Cut(content[offset:], "\n")
		line := content[strings.LastIndexByte(content[:offset], '\n')+1 : offset]
		isEscaped := strings.Contains(line, " -- ") && !strings.HasPrefix(rest, "'}")
		isInACL := haproxyACLPattern.MatchString(line) && !isEscaped
		if isInACL && haproxyFlagPattern.MatchString(rest) && strings.TrimRight(line, " \t") != line {
			return content, fmt.Errorf("prints %.60q where HAProxy's ACL %w", rest, errArgumentIsSyntax)
		}
	}
	if len(isMarked) == 0 {
		return content, nil
	}
	for statement := range listNginxStatements(content) {
		for position, argument := range statement.arguments {
			if (isMarked[argument.start] || isMarked[argument.textStart]) && statement.isNginxSyntax(position) {
				return content, fmt.Errorf("prints %.60q where nginx %w", argument.text, errArgumentIsSyntax)
			}
		}
	}
	return content, nil
}
