package render

import (
	"crypto/rand"
	"errors"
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
	// nginxSyntaxPattern matches an argument for which isNginxSyntax can hold.
	nginxSyntaxPattern = regexp.MustCompile(
		`^"?([~=@^\\]|(default|include|hostnames|volatile|delete|proxy|proxy_recursive|ranges)"?([\s;]|$))`)
	// haproxyFlagPattern matches a flag of an ACL, or the end of one.
	haproxyFlagPattern = regexp.MustCompile(`^'?(-[^0-9]|\}')`)
	// convertingVerbPattern matches a verb of printf that can cut, pad or encode its operand.
	convertingVerbPattern = regexp.MustCompile(`%[^sqvd%]`)
	// constantStartPattern matches a format whose result does not start with an operand.
	constantStartPattern = regexp.MustCompile(`^[\s"']*[^%\s"']`)
	// haproxyACLPattern matches a line up to a position within an ACL.
	haproxyACLPattern = regexp.MustCompile(`^\s*acl\s|\s\{\s[^}]*$`)
)

// errArgumentIsSyntax reports stored text that the proxy would not take for text.
var errArgumentIsSyntax = errors.New("takes it for syntax")

// canBeSyntax reports whether text, which may be quoted, starts with an argument that is syntax in some position.
func canBeSyntax(text string) bool {
	unquoted := strings.TrimLeft(text, `"'`)
	if unquoted == "" || !strings.ContainsRune(`dihvpr~=@^\-}`, rune(unquoted[0])) {
		return false // This spares most arguments the patterns.
	}
	return nginxSyntaxPattern.MatchString(text) || haproxyFlagPattern.MatchString(text)
}

// variableOrigins holds true for a variable that needs no mark: each assignment so far starts it with a constant of the
// template, or is a result of raw.
type variableOrigins map[string]bool

func (v variableOrigins) recordAssignment(pipeline *parse.PipeNode) {
	isRaw := pipeline.Cmds[len(pipeline.Cmds)-1].Args[0].String() == "raw"
	for _, variable := range pipeline.Decl {
		wasExempt, isKnown := v[variable.String()]
		v[variable.String()] = (wasExempt || !isKnown) && (isRaw || hasConstantStart(pipeline.Cmds))
	}
}

// hasConstantStart reports whether the result of commands starts with a constant of the template, apart from quotes.
func hasConstantStart(commands []*parse.CommandNode) bool {
	arguments := commands[len(commands)-1].Args
	switch arguments[0].String() {
	case "nginx", "haproxy", "print", "println", "printf":
		if arguments = arguments[1:]; len(arguments) == 0 {
			return len(commands) > 1 && hasConstantStart(commands[:len(commands)-1])
		}
	}
	switch first := arguments[0].(type) {
	case *parse.StringNode:
		return constantStartPattern.MatchString(first.Text)
	case *parse.PipeNode:
		return len(arguments) == 1 && hasConstantStart(first.Cmds)
	}
	return false
}

// markPipeline makes pipeline mark the stored text that it prints, which is neither a constant of the template nor a
// result of raw. The print functions join both kinds, so their operands are marked instead of their result,
// unless isConverted: an enclosing printf would then cut, count or encode the marker in that result.
func (v variableOrigins) markPipeline(pipeline *parse.PipeNode, isConverted bool) {
	last := pipeline.Cmds[len(pipeline.Cmds)-1]
	name, operands := last.Args[0].String(), last.Args[1:]
	hasConstantFormat := name == "printf" && len(operands) > 0 && operands[0].Type() == parse.NodeString
	if isConverted || !hasConstantFormat && name != "print" && name != "println" {
		if name != "raw" && last.Args[0].Type() != parse.NodeString && !v[name] && !hasConstantStart(pipeline.Cmds) {
			appendFunction(pipeline, markArgumentName)
		}
		return
	}
	convertsOperands := hasConstantFormat && convertingVerbPattern.MatchString(operands[0].String())
	for i, operand := range operands {
		if operand.Type() == parse.NodeString || operand.Type() == parse.NodeNil {
			continue
		}
		nested, isPipeline := operand.(*parse.PipeNode)
		if !isPipeline {
			nested = &parse.PipeNode{NodeType: parse.NodePipe, Cmds: []*parse.CommandNode{
				{NodeType: parse.NodeCommand, Args: []parse.Node{operand}},
			}}
		}
		v.markPipeline(nested, convertsOperands)
		operands[i] = nested
	}
	if pipeline.Cmds = pipeline.Cmds[:len(pipeline.Cmds)-1]; len(pipeline.Cmds) > 0 {
		v.markPipeline(pipeline, convertsOperands) // Its result is the last operand.
	}
	pipeline.Cmds = append(pipeline.Cmds, last)
}

// markedText prints with argumentMarker before its first word. The marker does not count for a width or a precision.
type markedText string

func (t markedText) Format(state fmt.State, verb rune) {
	text := fmt.Sprintf(fmt.FormatString(state, verb), string(t))
	start := len(text) - len(strings.TrimLeft(text, nginxSpaces))
	fmt.Fprint(state, text[:start], argumentMarker, text[start:])
}

func markArgument(value any) any {
	text, isString := value.(string)
	if stored, isStored := value.(storedText); isStored && canBeSyntax(string(stored)) {
		text, isString = stored.String(), true
	}
	if isString && canBeSyntax(strings.TrimLeft(text, nginxSpaces)) {
		return markedText(text)
	}
	return value
}

// checkMarkedArguments returns content without its markers, and fails if a marked argument is syntax in its position.
func checkMarkedArguments(content string) (string, error) {
	parts := strings.Split(content, argumentMarker)
	content = strings.Join(parts, "")
	isMarked := map[int]bool{}
	var offset int
	for _, part := range parts[:len(parts)-1] {
		offset += len(part)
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
