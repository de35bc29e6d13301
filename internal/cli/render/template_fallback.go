package render

import (
	"bytes"
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"text/template"
)

var keyFieldPattern = regexp.MustCompile(`\.(Full)?Key\b`)

// templateFallback applies the rules of unrenderableEntries to the items that a template fails on.
type templateFallback struct {
	template *template.Template
	// printsKeys is set if the template refers to the keys of its items.
	printsKeys bool
	// previousItems are those of the last rendering, in key order. It is nil before the first.
	previousItems []templateItem
}

// replaceItems returns data.Items without what the template fails on. A template does not tell which item that is,
// so it is executed with each item alone, and then with a plain word for the item's value or its key.
//
// Neither word helps for a value that is not the JSON that the template reads. See resolveRejectedValue.
func (f *templateFallback) replaceItems(data templateData, output *Output) ([]templateItem, error) {
	checkItem := func(item templateItem) error {
		single := data
		single.Items = []templateItem{item}
		_, err := executeTemplate(f.template, single)
		return err
	}
	plainKey, plainFullKey := storedText(placeholderValue), storedText(data.Prefix+placeholderValue)
	items := make([]templateItem, 0, len(data.Items))
	var rejectionErr error
	for _, item := range data.Items {
		cause := checkItem(item)
		if cause == nil {
			items = append(items, item)
			continue
		}
		if checkItem(templateItem{item.Key, item.FullKey, placeholderValue}) == nil {
			item.Value = storedText(output.unrenderable.replaceValue(string(item.FullKey), cause))
			items = append(items, item)
			continue
		}
		acceptsPlainKey := checkItem(templateItem{plainKey, plainFullKey, item.Value}) == nil ||
			checkItem(templateItem{plainKey, plainFullKey, placeholderValue}) == nil
		if acceptsPlainKey && !wordPattern.MatchString(string(item.Key)) {
			output.unrenderable.omitKey(string(item.FullKey), cause)
			continue
		}
		err := fmt.Errorf("render key %.200q: %w", string(item.FullKey), cause)
		replacement, isResolved := f.resolveRejectedValue(item, output, cause)
		if !isResolved {
			return nil, err
		}
		items, rejectionErr = append(items, replacement...), cmp.Or(rejectionErr, err)
	}
	if len(items) == 0 && rejectionErr != nil && len(f.previousItems) == 0 {
		return nil, rejectionErr // The fault may be the template's own, and no other key is held back.
	}
	return items, nil
}

// resolveRejectedValue returns the item that leaves the file as it is for the key of item: that of the last
// rendering, or none if the key is new. An omission alone could lift a block whose value was edited.
//
// Before its first rendering a process has only the installed file. A key is certainly new if the template prints
// keys and the file lacks that word. For any other key the previous value is unknown, and isResolved is false.
func (f *templateFallback) resolveRejectedValue(
	item templateItem, output *Output, cause error,
) (replacement []templateItem, isResolved bool) {
	index, found := slices.BinarySearchFunc(f.previousItems, item.Key, func(other templateItem, key storedText) int {
		return cmp.Compare(other.Key, key)
	})
	if found {
		output.unrenderable.addEntry(string(item.FullKey), "keeps its previous value", cause)
		return f.previousItems[index : index+1], true
	}
	if f.previousItems == nil && !f.isAbsentFromInstalled(item.Key, output) {
		return nil, false
	}
	output.unrenderable.omitKey(string(item.FullKey), cause)
	return nil, true
}

func (f *templateFallback) isAbsentFromInstalled(key storedText, output *Output) bool {
	if output.readInstalled == nil || !f.printsKeys || !wordPattern.MatchString(string(key)) {
		return false
	}
	content, err := output.readInstalled()
	return err == nil && !bytes.Contains(content, []byte(key))
}
