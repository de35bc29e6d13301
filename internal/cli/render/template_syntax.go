package render

import (
	"crypto/rand"
	"fmt"
	"regexp"
	"strings"
	"text/template/parse"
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
	// nginxParameterPattern matches the parameters of a map block and of a geo block.
	nginxParameterPattern = regexp.MustCompile(
		`^"?(default|include|hostnames|volatile|delete|proxy|proxy_recursive|ranges)"?([\s;]|$)`)
	// nginxRegexPositionPattern matches the start of a statement whose next argument ~ makes a regular expression.
	nginxRegexPositionPattern = regexp.MustCompile(`^(|location|server_name(\s.*)?)$`)
	// haproxyFlagPattern matches a flag of an ACL, or the end of one.
	haproxyFlagPattern = regexp.MustCompile(`^'?(-[^0-9]|\}')`)
	// haproxyACLPattern matches a line up to a position within an ACL.
	haproxyACLPattern = regexp.MustCompile(`^\s*acl\s|\s\{\s[^}]*$`)
	commentPattern    = regexp.MustCompile(`(^|\s)#[^"]*$|^\s*#.*`)
)

// canBeSyntax reports whether text, which may be quoted, starts with an argument that is syntax in some position.
func canBeSyntax(text string) bool {
	if unquoted := strings.TrimLeft(text, `"'`); unquoted == "" || !strings.ContainsRune(`dihvpr~\-}`, rune(unquoted[0])) {
		return false // This spares most arguments the patterns.
	}
	return isNginxPattern(text) || nginxParameterPattern.MatchString(text) || haproxyFlagPattern.MatchString(text)
}

// isNginxPattern reports whether argument starts with the ~ of a regular expression, or the backslash that a map drops.
func isNginxPattern(argument string) bool {
	return strings.HasPrefix(argument, `"~`) || strings.HasPrefix(argument, `"\\`)
}

// canPrintStoredText is false for an action that prints nothing, that ends in raw, or whose output starts with a
// constant of the template.
func canPrintStoredText(pipeline *parse.PipeNode) bool {
	arguments := pipeline.Cmds[len(pipeline.Cmds)-1].Args
	name := arguments[0].String()
	if name == "print" || name == "printf" || name == "println" {
		arguments = arguments[min(1, len(arguments)-1):]
	}
	constant, isConstant := arguments[0].(*parse.StringNode)
	startsWithConstant := isConstant && !strings.HasPrefix(constant.Text, "%")
	return len(pipeline.Decl) == 0 && name != "raw" && !startsWithConstant
}

func markArgument(value any) any {
	text, isString := value.(string)
	if stored, isStored := value.(storedText); isStored && canBeSyntax(string(stored)) {
		text, isString = stored.String(), true
	}
	if isString && canBeSyntax(text) {
		return argumentMarker + text
	}
	return value
}

// checkMarkedArguments returns content without its markers, or fails if a marked argument is syntax where it stands.
func checkMarkedArguments(content string) (string, error) {
	parts := strings.Split(content, argumentMarker)
	content = strings.Join(parts, "")
	var offset int
	for _, part := range parts[:len(parts)-1] {
		offset += len(part)
		before := content[:offset]
		rest, _, _ := strings.Cut(content[offset:], "\n")
		line := before[strings.LastIndexByte(before, '\n')+1:]
		isEscaped := strings.Contains(line, " -- ") && !strings.HasPrefix(rest, "'}")
		isInACL := haproxyACLPattern.MatchString(line) && !isEscaped
		if isInACL && haproxyFlagPattern.MatchString(rest) && strings.TrimRight(line, " \t") != line {
			return "", fmt.Errorf("prints %.60q where HAProxy takes it for a part of the ACL's syntax", rest)
		}
		statement := findNginxStatement(before)
		isParameter := statement == "" && nginxParameterPattern.MatchString(rest) && strings.Contains(rest, ";")
		isPattern := isNginxPattern(rest) && strings.ContainsAny(rest, ";{") &&
			(statement == "" || rest[1] == '~' && nginxRegexPositionPattern.MatchString(statement))
		if isParameter || isPattern {
			return "", fmt.Errorf("prints %.60q where nginx takes it for a parameter or a regular expression", rest)
		}
	}
	return content, nil
}

// findNginxStatement returns the arguments at the end of content that no ";" or brace has ended, from their last line.
func findNginxStatement(content string) string {
	for content = strings.TrimSuffix(content, `"`); content != ""; {
		start := strings.LastIndexByte(content, '\n') + 1
		if line := strings.TrimSpace(commentPattern.ReplaceAllString(content[start:], "")); line != "" {
			return strings.TrimSpace(line[strings.LastIndexAny(line, ";{}")+1:])
		}
		content = content[:max(start-1, 0)]
	}
	return ""
}
