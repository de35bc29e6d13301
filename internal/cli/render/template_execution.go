package render

import (
	"errors"
	"fmt"
	"strings"
	"text/template"
)

type templateItem struct{ Key, FullKey, Value storedText }

type templateData struct {
	Prefix string
	Index  uint64
	Items  []templateItem
	// Fingerprint and FingerprintKey are the fields of a fingerprint.
	Fingerprint, FingerprintKey string `json:",omitempty"`
}

type checkedTemplate struct {
	*template.Template
	origins *textOrigins
}

func parseCheckedTemplate(name, text string) (checkedTemplate, error) {
	parsed := checkedTemplate{template.New(name).Funcs(templateFunctions).Option("missingkey=error"), newTextOrigins()}
	hasProxySyntax := proxySyntaxPattern.MatchString(text)
	if hasProxySyntax {
		parsed.Funcs(parsed.origins.buildFunctions())
	}
	if _, err := parsed.Parse(text); err != nil {
		return parsed, err
	}
	for _, definition := range parsed.Templates() {
		// A template without fromJSON, or without a proxy's syntax, is spared a call for each action.
		guardActions(definition.Root, strings.Contains(text, "fromJSON"), hasProxySyntax)
	}
	return parsed, nil
}

// ParseTemplate returns a Formatter that executes a text/template. Stored text
// that is not a plain word must pass through an escaping function. The Formatter is not safe for concurrent use.
func ParseTemplate(name, text string) (Formatter, error) {
	parsed, err := parseCheckedTemplate(name, text)
	if err != nil {
		return nil, err
	}
	return func(output *Output, snapshot *Snapshot) error {
		data := templateData{Prefix: snapshot.Prefix, Index: snapshot.Index}
		data.Items = make([]templateItem, len(snapshot.Items))
		for i, item := range snapshot.Items {
			fullKey := snapshot.Prefix + item.Key
			data.Items[i] = templateItem{storedText(item.Key), storedText(fullKey), storedText(item.Value)}
		}
		entry := computeTemplateFingerprint(text, snapshot)
		data.Fingerprint, data.FingerprintKey = entry.Value, entry.Key
		content, err := executeTemplate(parsed, data)
		if err != nil {
			if data.Items, err = replaceItems(parsed, data, snapshot.syntaxKeys, output); err != nil {
				return err
			}
			content, err = executeTemplate(parsed, data)
			// replaceItems has checked each other item by itself.
			if err != nil && (len(snapshot.syntaxKeys) == 0 || !errors.Is(err, errArgumentIsSyntax)) {
				return err
			}
		}
		if entry.Value != "" && strings.Contains(content, entry.Value) {
			output.fingerprint = entry
		} else if output.needsFingerprint {
			return fmt.Errorf("template %s does not print .Fingerprint, which --probe asks the proxy for", name)
		}
		_, err = output.WriteString(content)
		return err
	}, nil
}

// computeTemplateFingerprint returns the fields of a fingerprint that the template with text may print.
func computeTemplateFingerprint(text string, snapshot *Snapshot) fingerprint {
	if !strings.Contains(text, ".Fingerprint") {
		return fingerprint{}
	}
	var printedIndex uint64
	if strings.Contains(text, ".Index") {
		printedIndex = snapshot.Index
	}
	entry := computeDigest(snapshot, text, printedIndex).buildTextFingerprint()
	if !strings.Contains(text, ".FingerprintKey") {
		entry.Key = ""
	}
	return entry
}

// executeTemplate also returns the content with errArgumentIsSyntax.
func executeTemplate(parsed checkedTemplate, data templateData) (string, error) {
	clear(parsed.origins.offsetsByHash)
	var content strings.Builder
	if err := parsed.Execute(&content, data); err != nil {
		return "", errors.New(strings.ReplaceAll(err.Error(), markingPrefix, ""))
	}
	if err := checkEscaped(content.String()); err != nil {
		return "", fmt.Errorf("template %s %w", parsed.Name(), err)
	}
	text, err := checkMarkedArguments(content.String())
	if err != nil {
		return text, fmt.Errorf("template %s %w", parsed.Name(), err)
	}
	return text, nil
}
