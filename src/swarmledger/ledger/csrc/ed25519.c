/* Computes [s]B - [h]A on edwards25519 (RFC 8032) for public keys A that recur. See ledger/signature_batches.py.
 *
 * A table of multiples of each key replaces nine tenths of the doublings (Lim and Lee's comb). The inputs are public,
 * so the time may depend on them. Never use this code with a secret.
 */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stdint.h>
#include <string.h>

#define LIMB_MASK ((UINT64_C(1) << 51) - 1)
#define ENCODED_BYTES 32
/* A scalar has ROW_COUNT rows of ROW_BITS bits. One table lookup takes the same bit of several rows. */
#define ROW_COUNT 10
#define ROW_BITS 26
#define KEY_ROW_COUNT (ROW_COUNT / 2)
#define KEY_TABLE_LENGTH (1 << KEY_ROW_COUNT)

typedef unsigned __int128 Wide;

/* An integer modulo 2^255 - 19 in radix 2^51. A product's limbs are below 2^52, and a factor's below 2^56. */
typedef struct { uint64_t limbs[5]; } Element;
/* (x / z, y / z), with t = x y / z. */
typedef struct { Element x, y, z, t; } Point;
/* y + x, y - x and 2 d x y of a point with z = 1. */
typedef struct { Element sum, difference, product; } Addend;
typedef struct { Addend halves[2][KEY_TABLE_LENGTH]; } KeyTable;

static const Element ZERO = {{0}}, ONE = {{1}};
static const Point IDENTITY = {{{0}}, {{1}}, {{1}}, {{0}}};
static Element curve_d, root_of_minus_one;
static Addend base_table[1 << ROW_COUNT];

static inline Element add(Element a, Element b) {
    for (int i = 0; i < 5; i++) a.limbs[i] += b.limbs[i];
    return a;
}

/* Adds 8 times the modulus, so the limbs of `b` must be below 2^53. */
static inline Element subtract(Element a, Element b) {
    for (int i = 0; i < 5; i++) a.limbs[i] += 8 * (LIMB_MASK - (i ? 0 : 18)) - b.limbs[i];
    return a;
}

static inline __attribute__((always_inline)) Element multiply(Element a, Element b) {
    Element result;
    Wide sum = 0;
#pragma GCC unroll 5
    for (int i = 0; i < 5; i++) {
#pragma GCC unroll 5
        for (int j = 0; j < 5; j++) sum += (Wide)a.limbs[j] * (j <= i ? b.limbs[i - j] : 19 * b.limbs[5 + i - j]);
        result.limbs[i] = (uint64_t)sum & LIMB_MASK;
        sum >>= 51;
    }
    sum = 19 * sum + result.limbs[0];
    result.limbs[0] = (uint64_t)sum & LIMB_MASK;
    result.limbs[1] += (uint64_t)(sum >> 51);
    return result;
}

static Element square_repeatedly(Element a, int count) {
    while (count--) a = multiply(a, a);
    return a;
}

/* Returns a^(2^bit_count - 1). */
static Element raise_to_ones(Element a, int bit_count) {
    if (bit_count == 1) return a;
    Element half = raise_to_ones(a, bit_count / 2), result = multiply(square_repeatedly(half, bit_count / 2), half);
    return bit_count % 2 ? multiply(square_repeatedly(result, 1), a) : result;
}

/* Returns a^((p - 5) / 8), for the modulus p. */
static Element raise_to_root_exponent(Element a) { return multiply(square_repeatedly(raise_to_ones(a, 250), 2), a); }

static Element invert(Element a) {
    return multiply(square_repeatedly(raise_to_root_exponent(a), 3), multiply(square_repeatedly(a, 1), a));
}

static void encode_element(Element a, uint8_t *output) {
    a = multiply(a, ONE);
    /* The value is now below twice the modulus, and adding 19 overflows 255 bits if it must be reduced. */
    uint64_t carry = 19;
    for (int i = 0; i < 5; i++) carry = (a.limbs[i] + carry) >> 51;
    carry *= 19;
    Wide pending = 0;
    for (int i = 0, bit_count = 0; i < 5; i++) {
        carry += a.limbs[i];
        pending |= (Wide)(carry & LIMB_MASK) << bit_count;
        carry >>= 51;
        for (bit_count += 51; bit_count >= 8; bit_count -= 8, pending >>= 8) *output++ = (uint8_t)pending;
    }
    *output = (uint8_t)pending;
}

static int is_zero(Element a) {
    uint8_t encoded[ENCODED_BYTES], zeros[ENCODED_BYTES] = {0};
    encode_element(a, encoded);
    return !memcmp(encoded, zeros, ENCODED_BYTES);
}

static int is_odd(Element a) {
    uint8_t encoded[ENCODED_BYTES];
    encode_element(a, encoded);
    return encoded[0] & 1;
}

static inline unsigned get_bit(const uint8_t *bytes, int index) {
    return index < 8 * ENCODED_BYTES ? bytes[index / 8] >> index % 8 & 1 : 0;
}

/* Both formulas are complete: they hold for all points of the curve (RFC 8032, section 5.1.4). */
static inline __attribute__((always_inline)) void complete_point(Point *p, Element e, Element f, Element g, Element h) {
    *p = (Point){multiply(e, f), multiply(g, h), multiply(f, g), multiply(e, h)};
}

static void add_point(Point *p, const Addend *q) {
    Element a = multiply(subtract(p->y, p->x), q->difference), b = multiply(add(p->y, p->x), q->sum);
    Element c = multiply(p->t, q->product), d = add(p->z, p->z);
    complete_point(p, subtract(b, a), subtract(d, c), add(d, c), add(b, a));
}

static void double_point(Point *p) {
    Element a = multiply(p->x, p->x), b = multiply(p->y, p->y), c = multiply(p->z, p->z), sum = add(p->x, p->y);
    Element g = subtract(a, b), h = add(a, b);
    complete_point(p, subtract(h, multiply(sum, sum)), add(add(c, c), g), g, h);
}

/* Divides each x and y by its z, with one inversion for all. It overwrites each t. */
static void normalize_points(Point *points, size_t count) {
    Element product = ONE;
    for (size_t i = 0; i < count; i++) {
        points[i].t = product;
        product = multiply(product, points[i].z);
    }
    product = invert(product);
    for (Point *p = points + count; p-- > points;) {
        Element inverse = multiply(product, p->t);
        product = multiply(product, p->z);
        p->x = multiply(p->x, inverse);
        p->y = multiply(p->y, inverse);
    }
}

static void convert_to_addends(Point *points, size_t count, Addend *addends) {
    normalize_points(points, count);
    for (size_t i = 0; i < count; i++) {
        Element x = points[i].x, y = points[i].y;
        addends[i] = (Addend){add(y, x), subtract(y, x), multiply(multiply(x, y), add(curve_d, curve_d))};
    }
}

/* Returns 0 if no point has the encoded y (RFC 8032, section 5.1.3). */
static int decode_point(const uint8_t *encoded, int is_negated, Point *point) {
    Element y = ZERO;
    for (int i = 0; i < 255; i++) y.limbs[i / 51] |= (uint64_t)get_bit(encoded, i) << i % 51;
    Element square = square_repeatedly(y, 1), v = add(multiply(curve_d, square), ONE);
    Element u = multiply(subtract(square, ONE), ONE), x = multiply(u, raise_to_root_exponent(multiply(u, v)));
    if (!is_zero(subtract(multiply(v, square_repeatedly(x, 1)), u))) x = multiply(x, root_of_minus_one);
    if (!is_zero(subtract(multiply(v, square_repeatedly(x, 1)), u))) return 0;
    if (is_odd(x) != ((int)get_bit(encoded, 255) ^ is_negated)) x = multiply(subtract(ZERO, x), ONE);
    *point = (Point){x, y, ONE, multiply(x, y)};
    return 1;
}

/* Fills one table for each `row_count` rows. Its element i is the sum of the rows whose bits are set in i. */
static void fill_tables(Point point, int row_count, Point *scratch, Addend *tables) {
    Addend rows[ROW_COUNT];
    for (int row = 0; row < ROW_COUNT; row++) {
        for (int bit = 0; row && bit < ROW_BITS; bit++) double_point(&point);
        scratch[row] = point;
    }
    convert_to_addends(scratch, ROW_COUNT, rows);
    Point *table = scratch;
    for (int first_row = 0; first_row < ROW_COUNT; first_row += row_count, table += 1 << row_count) {
        table[0] = IDENTITY;
        for (int i = 1; i < 1 << row_count; i++) {
            table[i] = table[i & (i - 1)];
            add_point(&table[i], &rows[first_row + __builtin_ctz(i)]);
        }
    }
    convert_to_addends(scratch, table - scratch, tables);
}

static unsigned get_column(const uint8_t *scalar, int bit) {
    unsigned column = 0;
    for (int row = 0; row < ROW_COUNT; row++) column |= get_bit(scalar, row * ROW_BITS + bit) << row;
    return column;
}

static Point combine_points(const KeyTable *table, const uint8_t *s, const uint8_t *h) {
    Point point = IDENTITY;
    for (int bit = ROW_BITS - 1; bit >= 0; bit--) {
        unsigned column = get_column(h, bit);
        const Addend *addends[] = {&base_table[get_column(s, bit)], &table->halves[0][column % KEY_TABLE_LENGTH],
                                   &table->halves[1][column / KEY_TABLE_LENGTH]};
        for (int i = 0; i < 3; i++) {
            __builtin_prefetch(&addends[i]->sum);
            __builtin_prefetch(&addends[i]->product.limbs[4]);
        }
        double_point(&point);
        for (int i = 0; i < 3; i++) add_point(&point, addends[i]);
    }
    return point;
}

static int has_small_order(Point point) {
    double_point(&point);
    double_point(&point);
    return is_zero(point.x);
}

static PyObject *create_table(PyObject *Py_UNUSED(module), PyObject *key) {
    Point point, scratch[2 * KEY_TABLE_LENGTH];
    if (!PyBytes_Check(key) || PyBytes_GET_SIZE(key) != ENCODED_BYTES ||
        !decode_point((const uint8_t *)PyBytes_AS_STRING(key), 1, &point))
        return PyErr_Format(PyExc_ValueError, "key must be the 32 bytes of a point of edwards25519");
    PyObject *table = PyBytes_FromStringAndSize(NULL, sizeof(KeyTable));
    if (table) fill_tables(point, KEY_ROW_COUNT, scratch, (Addend *)PyBytes_AS_STRING(table));
    return table;
}

static PyObject *match_points(PyObject *Py_UNUSED(module), PyObject *arguments) {
    PyObject *tables;
    const uint8_t *inputs;
    Py_ssize_t input_bytes;
    if (!PyArg_ParseTuple(arguments, "O!y#", &PyTuple_Type, &tables, &inputs, &input_bytes)) return NULL;
    Py_ssize_t count = PyTuple_GET_SIZE(tables);
    if (input_bytes != count * 3 * ENCODED_BYTES)
        return PyErr_Format(PyExc_ValueError, "inputs must have 96 bytes for each of the %zd tables", count);
    for (Py_ssize_t i = 0; i < count; i++) {
        PyObject *table = PyTuple_GET_ITEM(tables, i);
        if (!PyBytes_Check(table) || PyBytes_GET_SIZE(table) != sizeof(KeyTable))
            return PyErr_Format(PyExc_ValueError, "tables[%zd] is no result of create_table", i);
    }
    Point *points = PyMem_New(Point, count);
    PyObject *result = points ? PyBytes_FromStringAndSize(NULL, count) : PyErr_NoMemory();
    if (result) {
        char *matches = PyBytes_AS_STRING(result);
        Py_BEGIN_ALLOW_THREADS
        for (Py_ssize_t i = 0; i < count; i++) {
            const uint8_t *s = inputs + (3 * i + 1) * ENCODED_BYTES;
            const KeyTable *table = (const KeyTable *)PyBytes_AS_STRING(PyTuple_GET_ITEM(tables, i));
            points[i] = combine_points(table, s, s + ENCODED_BYTES);
            /* A damaged table can give z = 0, which would make every other quotient 0. */
            if (is_zero(points[i].z)) points[i] = IDENTITY;
            matches[i] = !has_small_order(points[i]);
        }
        normalize_points(points, count);
        for (Py_ssize_t i = 0; i < count; i++) {
            uint8_t encoded[ENCODED_BYTES];
            encode_element(points[i].y, encoded);
            encoded[ENCODED_BYTES - 1] |= is_odd(points[i].x) << 7;
            matches[i] &= !memcmp(encoded, inputs + 3 * i * ENCODED_BYTES, ENCODED_BYTES);
        }
        Py_END_ALLOW_THREADS
    }
    PyMem_Free(points);
    return result;
}

static PyMethodDef methods[] = {
    {"create_table", create_table, METH_O, NULL},
    {"match_points", match_points, METH_VARARGS, NULL},
    {NULL},
};

static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_ed25519", NULL, -1, methods};

PyMODINIT_FUNC PyInit__ed25519(void) {
    Point base, *scratch = PyMem_New(Point, 1 << ROW_COUNT);
    if (!scratch) return PyErr_NoMemory();
    const Element two = {{2}}, numerator = {{121665}}, denominator = {{121666}};
    curve_d = multiply(subtract(ZERO, numerator), invert(denominator));
    root_of_minus_one = multiply(square_repeatedly(raise_to_root_exponent(two), 1), two);
    uint8_t encoded[ENCODED_BYTES];
    encode_element(multiply((Element){{4}}, invert((Element){{5}})), encoded);
    decode_point(encoded, 0, &base);
    fill_tables(base, ROW_COUNT, scratch, base_table);
    PyMem_Free(scratch);
    return PyModule_Create(&definition);
}
