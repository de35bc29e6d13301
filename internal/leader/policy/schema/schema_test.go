package schema

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"

	"github.com/santhosh-tekuri/jsonschema/v6"

	"github.com/hulvane/epilog/internal/model/kv"
)

func repeatElement(element string, count int) string {
	return "[" + strings.Repeat(element+",", count-1) + element + "]"
}

func nestArrays(depth int) string {
	return strings.Repeat("[", depth) + strings.Repeat("]", depth)
}

// listSignVariants returns an array of distinct elements that differ only in signs.
func listSignVariants(bitCount int) string {
	variants := make([][]int, 1<<bitCount)
	for i := range variants {
		for bit := range bitCount {
			variants[i] = append(variants[i], 1-2*(i>>bit&1))
		}
	}
	encoded, _ := json.Marshal(variants)
	return string(encoded)
}

func TestExtremeValuesGetShortErrors(t *testing.T) {
	const (
		exponential = `{"anyOf": [{"items": {"$ref": "#"}, "minItems": 2}, {"items": {"$ref": "#"}}]}`
		dynamic     = `{"$id": "urn:outer", "$ref": "urn:inner", "$defs": {
			"target": {"$dynamicAnchor": "a",
				"allOf": [{"items": {"$dynamicRef": "#a"}}, {"items": {"$dynamicRef": "#a"}}]},
			"inner": {"$id": "urn:inner", "$dynamicRef": "#a", "$defs": {"default": {"$dynamicAnchor": "a"}}}}}`
	)
	for _, test := range []struct{ name, schema, value, expected string }{
		{"exponent", `{"maximum": 100}`, `1e9999999`, "exponent is over the limit"},
		{"negative exponent", `{"type": "integer"}`, `1E-999999`, "exponent is over the limit"},
		{"exponent beyond 64 bits", `{"maximum": 1}`, "1e" + strings.Repeat("9", 30), "exponent is over the limit"},
		{"exponent in uniqueItems", `{"uniqueItems": true}`, repeatElement("1e9999999", 30), "exponent is over"},
		{"digits", `{"multipleOf": 3}`, strings.Repeat("7", 1<<20), "length or exponent"},
		{"largest numbers", `{"items": {"minimum": 0}}`, `[1e1000, 1e-1000, 1.7976931348623157e308]`, ""},
		{"elements", `{}`, repeatElement("0", maxElementCount), "more JSON elements"},
		{"depth", `{}`, nestArrays(maxDepth + 1), "nested deeper"},
		{"greatest depth", `{"items": {"$ref": "#"}}`, nestArrays(maxDepth), ""},
		{"many failures", `{"items": {"type": "string"}}`, repeatElement("0", 50_000), "at '/0': got number"},
		{
			"failure after many failed alternatives", `{"items": {"anyOf": [{"type": "string"}, {"minimum": 1}]}}`,
			"[" + strings.Repeat("1,", 1000) + "0]", "at '/1000': minimum",
		},
		{"long string", `{"pattern": "^b"}`, `"` + strings.Repeat("a", 1<<20) + `"`, "aaa"},
		{"exponential schema", exponential, nestArrays(100), "cancelled"},
		{"exponential $dynamicRef", dynamic, nestArrays(100), "cancelled"},
		{"colliding elements", `{"uniqueItems": true}`, listSignVariants(13), ""},
		{"equal elements", `{"uniqueItems": true}`, `[{"a": 1, "b": [10]}, {"b": [1e1], "a": 1.0}]`, "0 and 1 are equal"},
		{"costly pattern", `{"pattern": "` + strings.Repeat("a{999}", 20) + `b"}`, `"` + strings.Repeat("c", 1<<20) + `"`, "steps"},
		{"costly regex", `{"format": "regex"}`, `"(?i)` + strings.Repeat(`[B-\\x{1e942}]`, 4000) + `"`, "steps"},
		{"long enum", `{"items": {"enum": ` + listSignVariants(10) + `}}`, repeatElement(`[1,1,1,1,1,1,1,1,1,1.0]`, 2000), ""},
		{"value outside an enum", `{"enum": [1, [2], "a"]}`, `[3]`, "enum"},
		{"trailing text", `{}`, `1 2`, "is not JSON"},
		{"empty", `{}`, ``, "is not JSON"},
	} {
		t.Run(test.name, func(t *testing.T) {
			var budget *kv.Budget
			if test.expected == "cancelled" { // Reaching the limit of steps would take seconds.
				budget = kv.NewBudget(500_000)
			}
			err := New(test.schema).CheckValue([]byte(test.value), budget)
			if message := fmt.Sprint(err); (err == nil) != (test.expected == "") ||
				!strings.Contains(message, test.expected) || len(message) > 4000 {
				t.Errorf("error of %d bytes = %.500v, expected a short one with %q", len(message), err, test.expected)
			}
		})
	}
}

func TestExtremeSchemasAreRefused(t *testing.T) {
	for name, text := range map[string]string{
		"exponent":       `{"multipleOf": 1e9999999}`,
		"size":           `{"title": "` + strings.Repeat("a", maxTextSize) + `"}`,
		"subschemas":     `{"allOf": ` + repeatElement("{}", maxTextElementCount) + `}`,
		"depth":          strings.Repeat(`{"not":`, 5000) + "{}" + strings.Repeat("}", 5000),
		"patterns":       `{"allOf": ` + repeatElement(`{"pattern": "`+strings.Repeat("a{1000}", 3000)+`"}`, 40) + `}`,
		"file reference": `{"$ref": "file:///nonexistent.json"}`,
	} {
		if err := CheckText(text); err == nil {
			t.Errorf("%s: CheckText accepted the schema", name)
		}
	}
}

func TestCheckEndsWithItsBudget(t *testing.T) {
	checked, value := New(`{"items": {"type": "integer"}}`), []byte(repeatElement("1", 10_000))
	budget := kv.NewBudget(15_000)
	if err := checked.CheckValue(value, budget); err == nil || !budget.IsExhausted() {
		t.Errorf("error = %v and IsExhausted = %t, expected an early end", err, budget.IsExhausted())
	}
	if err := checked.CheckValue(value, nil); err != nil {
		t.Errorf("error of the next check = %v", err)
	}
}

// heapProbe is a keyword that measures the live heap when its subschema is reached.
type heapProbe struct{ size uint64 }

func (p *heapProbe) Validate(*jsonschema.ValidatorContext, any) {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	p.size = statistics.HeapAlloc
}

func TestEstimateCoversMemoryOfCheck(t *testing.T) {
	for _, value := range []string{
		repeatElement("0", 100_000),
		repeatElement(strings.Repeat(`{"":`, 100)+"0"+strings.Repeat("}", 100), 1000),
	} {
		checked := New(`{"items": {"allOf": [{"type": "string"}, {"type": "null"}]}}`)
		compiled, err := checked.takeValidator(nil)
		if err != nil {
			t.Fatal(err)
		}
		var before, during heapProbe
		compiled.root.Extensions[0].(*meteredSubschema).inner.Extensions = []jsonschema.SchemaExt{&during}
		checked.returnValidator(compiled)
		before.Validate(nil, nil)
		err = checked.CheckValue([]byte(value), nil)
		if size := int(during.size - before.size); err == nil || size < 0 || size > checked.EstimateMemory(len(value)) {
			t.Errorf("the check held %d bytes (error %v), expected a refusal within %d bytes", size, err,
				checked.EstimateMemory(len(value)))
		}
	}
}

// generator builds random schemas and values from few names and numbers, so that many match.
type generator struct{ *rand.Rand }

func (g generator) pick(choices ...any) any { return choices[g.IntN(len(choices))] }

func (g generator) buildValue(depth int) any {
	switch g.IntN(min(2*depth+1, 5)) {
	case 1, 3:
		elements := make([]any, g.IntN(4))
		for i := range elements {
			elements[i] = g.buildValue(depth - 1)
		}
		return elements
	case 2, 4:
		members := map[string]any{}
		for range g.IntN(4) {
			members[g.pick("a", "b", "ab").(string)] = g.buildValue(depth - 1)
		}
		return members
	}
	return g.pick(nil, true, false, "", "a", "a(", "192.0.2.1", 0, 1, -1, json.Number("1.0"), json.Number("1e-900"))
}

func (g generator) buildSchema(depth int) any {
	if depth == 0 {
		return g.pick(true, false, map[string]any{"type": "string"}, map[string]any{"minimum": 1},
			map[string]any{"$ref": "#"}, map[string]any{"$dynamicRef": "#root"}, map[string]any{"$recursiveRef": "#"})
	}
	built := map[string]any{}
	for range 1 + g.IntN(3) {
		addKeyword := func(value any, keywords ...any) { built[g.pick(keywords...).(string)] = value }
		switch g.IntN(10) {
		case 0, 1, 2:
			addKeyword(g.buildSchema(depth-1), "not", "if", "then", "else", "items", "contains", "propertyNames",
				"additionalProperties", "unevaluatedProperties", "unevaluatedItems")
		case 3, 4:
			addKeyword([]any{g.buildSchema(depth - 1), g.buildSchema(depth - 1)},
				"allOf", "anyOf", "oneOf", "prefixItems")
		case 5:
			addKeyword(map[string]any{"a": g.buildSchema(depth - 1)},
				"properties", "patternProperties", "dependentSchemas")
		case 6:
			addKeyword(1+g.IntN(2), "maximum", "multipleOf", "minItems", "maxLength", "maxProperties")
		case 7:
			addKeyword([]any{g.buildValue(1)}, "enum", "const")
		case 8:
			addKeyword(g.pick("regex", "ipv4", "a"), "format", "pattern")
		default:
			built["uniqueItems"] = true
		}
	}
	return built
}

// requireSameResult compares checked with the unmetered library, unless a limit ends the check.
func requireSameResult(t *testing.T, checked *Schema, reference *jsonschema.Schema, value string) {
	err := checked.CheckValue([]byte(value), kv.NewBudget(100_000))
	if err != nil && !strings.Contains(err.Error(), "does not match the schema") {
		return
	}
	document, _ := jsonschema.UnmarshalJSON(strings.NewReader(value))
	if expected := reference.Validate(document); (err == nil) != (expected == nil) {
		t.Fatalf("schema %s, value %s: error = %v, expected %v", checked.text, value, err, expected)
	}
}

func compileReference(t *testing.T, text string) *jsonschema.Schema {
	document, _ := jsonschema.UnmarshalJSON(strings.NewReader(text))
	compiler := jsonschema.NewCompiler()
	compiler.UseLoader(jsonschema.SchemeURLLoader{})
	compiler.AssertFormat()
	if err := compiler.AddResource("epilog:///guard", document); err != nil {
		t.Fatal(err)
	}
	return compiler.MustCompile("epilog:///guard")
}

func TestMetersDoNotChangeResults(t *testing.T) {
	g := generator{rand.New(rand.NewPCG(1, 0))}
	for range 1500 {
		root := g.buildSchema(3).(map[string]any)
		switch g.IntN(4) {
		case 0:
			root["$schema"] = "http://json-schema.org/draft-07/schema#"
		case 1:
			root["$schema"], root["$recursiveAnchor"] = "https://json-schema.org/draft/2019-09/schema", true
		default:
			root["$dynamicAnchor"] = "root"
		}
		text, _ := json.Marshal(root)
		if err := CheckText(string(text)); err != nil {
			t.Fatalf("schema %s: %v", text, err)
		}
		checked, reference := New(string(text)), compileReference(t, string(text))
		for range 15 {
			value, _ := json.Marshal(g.buildValue(g.IntN(4)))
			requireSameResult(t, checked, reference, string(value))
		}
	}
}

func FuzzCheckValue(f *testing.F) {
	f.Add(`{"properties": {"weight": {"type": "integer", "minimum": 0, "multipleOf": 0.5}}}`, `{"weight": 1e9999999}`)
	f.Add(`{"uniqueItems": true, "items": {"enum": [1e3, [2], "a"]}}`, `[1000, [2.0], "a", -0]`)
	f.Add(`{"anyOf": [{"$ref": "#"}, {"format": "regex"}], "unevaluatedItems": false}`, `"(?i)[a-z]"`)
	f.Add(`{"$ref": "https://json-schema.org/draft/2020-12/schema"}`, `{"items": {"type": 1}}`)
	for _, format := range strings.Fields("duration period email hostname date-time uri uri-template semver uuid") {
		f.Add(`{"format": "`+format+`"}`, `"P1DT2H"`)
	}
	f.Fuzz(func(t *testing.T, text, value string) {
		if CheckText(text) == nil {
			requireSameResult(t, New(text), compileReference(t, text), value)
		}
	})
}
