// What the header promises to a caller. sdk/typescript/test/c-library.test.ts plays each story before a real network:
//
//     calls-c STORY GATEWAY_URL GENESIS_FILE STATE_FOLDER MERCHANT_ADDRESS WALLET
//
// It prints what that wallet should have paid.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <openssl/evp.h>
#include <pthread.h>
#include <ridgeline_gate.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

#define CHECK(it) ((it) ? (void)0 : (printf("line %d: %s, with \"%s\"\n", __LINE__, #it, message), exit(1)))
#define SAYS(status, expected, words) CHECK((status) == (expected) && strstr(message, words))
#define OPEN(options) rl_gate_open(options, &gate, message, sizeof message)
#define TAP(tap) rl_gate_tap(gate, tap, message, sizeof message)
#define CLOSE() rl_gate_close(gate, message, sizeof message)

static _Thread_local char message[512];
static rl_gate gate;
static rl_options options;
static rl_tap sound;
static EVP_PKEY *card;
static uint8_t seed[32], key[32];
static atomic_int signs, rides;
static atomic_bool may_return, is_settled;
static char last_id[65], settled_id[65], outcome[32];

static void until(atomic_bool *is_so) {
    while (!*is_so) usleep(1000);
}

static int sign(void *context, const uint8_t *id, const uint8_t *fare, size_t fare_size, uint8_t *signature) {
    uint8_t hashed[1024] = {sound.account ? 43 : 32}, hash[32];
    CHECK(context == card && fare_size < sizeof hashed);
    memcpy(hashed + 1, fare, fare_size);
    CHECK(EVP_Digest(hashed, 1 + fare_size, hash, NULL, EVP_sha256(), NULL) && !memcmp(hash, id, 32));
    size_t size = 64;
    EVP_MD_CTX *signer = EVP_MD_CTX_new();
    CHECK(EVP_DigestSignInit(signer, NULL, NULL, NULL, card) && EVP_DigestSign(signer, signature, &size, id, 32));
    EVP_MD_CTX_free(signer);
    signs++;
    return 1;
}

static int jam(void *context, const char *fare_id) {
    CHECK(context == card && strlen(fare_id) == 64);
    strcpy(last_id, fare_id);
    return 0;
}

static int open_barrier(void *context, const char *fare_id) {
    jam(context, fare_id);
    rides++;
    return 1;
}

static void settled(void *context, const char *fare_id, const char *ended) {
    CHECK(context == &options);
    SAYS(CLOSE(), RL_BAD_CALL, "callback");
    strcpy(settled_id, fare_id);
    strcpy(outcome, ended);
    is_settled = true;
}

// A busy machine may have any rider tap again.
static rl_status ride(const rl_tap *tap) {
    rl_status status;
    while ((status = TAP(tap)) == RL_UNKNOWN || status == RL_BUSY) {}
    return status;
}

#define REFUSES(field, value, words) \
    (given = options, given.field = value, gate = 1, SAYS(OPEN(&given), RL_BAD_CALL, words), CHECK(gate == 0))
#define REFUSES_TAP(field, value, words) (tap = sound, tap.field = value, SAYS(TAP(&tap), RL_BAD_CALL, words))

static void bad_input(void) {
    rl_options given;
    SAYS(OPEN(NULL), RL_BAD_CALL, "`options` is NULL");
    SAYS(rl_gate_open(&options, NULL, message, sizeof message), RL_BAD_CALL, "`gate` is NULL");
    REFUSES(genesis, NULL, "`genesis` is NULL");
    REFUSES(genesis, "nowhere.json", "nowhere.json");
    REFUSES(genesis, "network/access.key", "not a genesis");
    REFUSES(folder, "", "`folder` is NULL or empty");
    REFUSES(folder, "caf\xe9", "`folder` is not UTF-8");
    REFUSES(gateways, NULL, "`gateways` is NULL");
    REFUSES(gateways, "127.0.0.1:1", "http or https");
    REFUSES(bearer, NULL, "`bearer` is NULL");
    REFUSES(bearer, "two\nlines", "`bearer` is malformed");
    REFUSES(merchant, "m0", "`merchant` is malformed");
    REFUSES(reference, "a\tb", "control characters");
    REFUSES(refunds, NULL, "refund-service");
    REFUSES(refunds_bearer, NULL, "`refunds_bearer` is NULL");
    REFUSES(refunds_bearer, options.bearer, "service alone");
    REFUSES(till_seed, seed, "not both");
    REFUSES(till_card, "xyz", "hexadecimal");
    REFUSES(hold_seconds, 60, "`hold_key`");
    REFUSES(hold_key, options.merchant, "`hold_seconds`");
    char payees[8 * 64 + 1] = "";
    for (int i = 0; i < 8; i++) strcat(strcat(payees, options.merchant), ",");
    given = options, given.hold_key = options.merchant, given.hold_seconds = 60, given.hold_payees = payees;
    SAYS(OPEN(&given), RL_BAD_CALL, "up to 8 payees");
    payees[7 * 64] = '\n', payees[7 * 64 + 1] = 0;
    CHECK(OPEN(&given) == RL_OK && CLOSE() == RL_OK);
    given = options, given.folder = options.genesis;
    SAYS(OPEN(&given), RL_DISK_FAILED, options.genesis);

    // A message is cut between two characters, and only within its size.
    given = options, given.genesis = "é";
    size_t whole = (OPEN(&given), (size_t)(strstr(message, "é") - message));
    memset(message, 'x', 100);
    CHECK(rl_gate_open(&given, &gate, message, 0) == RL_BAD_CALL && message[0] == 'x');
    CHECK(rl_gate_open(&given, &gate, message, whole + 2) == RL_BAD_CALL && strlen(message) == whole);
    CHECK(message[whole + 2] == 'x' && rl_gate_open(&given, &gate, NULL, 512) == RL_BAD_CALL);

    rl_tap tap;
    rl_gate second;
    SAYS(TAP(&sound), RL_BAD_CALL, "not open");
    CHECK(OPEN(&options) == RL_OK);
    SAYS(rl_gate_open(&options, &second, message, sizeof message), RL_DISK_FAILED, "locked");
    SAYS(TAP(NULL), RL_BAD_CALL, "`tap` is NULL");
    REFUSES_TAP(key, NULL, "`key` is NULL");
    REFUSES_TAP(sign, NULL, "`sign` is NULL");
    REFUSES_TAP(open, NULL, "`open` is NULL");
    REFUSES_TAP(card, "0123456789abcdef0123456789abcdef0123456789abcdef0123456789abcdef", "both");
    REFUSES_TAP(card, "\xff", "not UTF-8");
    CHECK(signs == 0);
    tap = sound, tap.price = 0;
    CHECK(ride(&tap) == RL_INVALID);
    tap = sound, tap.key = (uint8_t[32]){0};
    CHECK(ride(&tap) == RL_INVALID);
    tap = sound, tap.price = UINT64_MAX;
    CHECK(ride(&tap) == RL_DECLINED && rides == 0);
    CHECK(ride(&sound) == RL_PAID && CLOSE() == RL_OK);
    SAYS(TAP(&sound), RL_BAD_CALL, "not open");
    SAYS(CLOSE(), RL_BAD_CALL, "not open");
}

static int sign_and_fail(void *context, const uint8_t *id, const uint8_t *fare, size_t size, uint8_t *signature) {
    rl_gate other = 1;
    CHECK(rl_gate_open(&options, &other, NULL, 0) == RL_BAD_CALL && other == 0);
    SAYS(TAP(&sound), RL_BAD_CALL, "callback");
    SAYS(CLOSE(), RL_BAD_CALL, "callback");
    return -sign(context, id, fare, size, signature);
}

static int sign_wrongly(void *context, const uint8_t *id, const uint8_t *fare, size_t size, uint8_t *signature) {
    sign(context, id, fare, size, signature);
    signature[0] ^= 1;
    return 1;
}

static void failing_callbacks(void) {
    CHECK(OPEN(&options) == RL_OK);
    rl_tap tap = sound;
    tap.sign = sign_and_fail;
    SAYS(ride(&tap), RL_SIGN_FAILED, "returned -1");
    tap.sign = sign_wrongly;
    CHECK(ride(&tap) == RL_INVALID && rides == 0);
    tap = sound, tap.open = jam;
    SAYS(ride(&tap), RL_OPEN_FAILED, last_id);
    char jammed[65];
    strcpy(jammed, last_id);
    CHECK(ride(&sound) == RL_PAID && !strcmp(jammed, last_id));

    // This rider leaves, and the refund falls to the folder's next gate.
    CHECK(ride(&tap) == RL_OPEN_FAILED && CLOSE() == RL_OK && OPEN(&options) == RL_OK);
    until(&is_settled);
    CHECK(!strcmp(outcome, "refunded") && !strcmp(settled_id, last_id) && strcmp(jammed, last_id));
}

static int sign_slowly(void *context, const uint8_t *id, const uint8_t *fare, size_t size, uint8_t *signature) {
    sign(context, id, fare, size, signature);
    until(&may_return);
    return 1;
}

static void *tap_slowly(void *unused) {
    rl_tap tap = sound;
    tap.sign = sign_slowly;
    SAYS(ride(&tap), RL_SIGN_FAILED, "`sign` took");
    return unused;
}

static void slow_callback(void) {
    pthread_t slow;
    CHECK(OPEN(&options) == RL_OK && !pthread_create(&slow, NULL, tap_slowly, NULL));
    while (!signs) usleep(1000);
    SAYS(TAP(&sound), RL_BUSY, "other taps");
    CHECK(CLOSE() == RL_BUSY);
    may_return = true;
    CHECK(!pthread_join(slow, NULL) && rides == 0 && ride(&sound) == RL_PAID);
}

static atomic_bool is_opening;

static int open_slowly(void *context, const char *fare_id) {
    is_opening = true;
    until(&may_return);
    usleep(4500000);
    return open_barrier(context, fare_id);
}

static void *ride_slowly(void *unused) {
    rl_tap tap = sound;
    tap.open = open_slowly;
    CHECK(ride(&tap) == RL_PAID);
    return unused;
}

static int sign_late(void *context, const uint8_t *id, const uint8_t *fare, size_t size, uint8_t *signature) {
    usleep(800000);
    return sign(context, id, fare, size, signature);
}

// The wait for its turn counts against a rider's 5 s.
static void late_turn(void) {
    pthread_t slow;
    CHECK(OPEN(&options) == RL_OK && !pthread_create(&slow, NULL, ride_slowly, NULL));
    rl_tap tap = sound;
    tap.sign = sign_late;
    until(&is_opening);
    may_return = true;
    rl_status status = TAP(&tap);
    CHECK(!pthread_join(slow, NULL) && status != RL_PAID && ride(&sound) == RL_PAID);
}

static void *tap_until_closed(void *unused) {
    rl_status status;
    while ((status = ride(&sound)) == RL_PAID) {}
    SAYS(status, RL_BAD_CALL, "not open");
    return unused;
}

static void threads(void) {
    pthread_t barriers[8];
    CHECK(OPEN(&options) == RL_OK);
    for (int i = 0; i < 8; i++) CHECK(!pthread_create(&barriers[i], NULL, tap_until_closed, NULL));
    while (rides < 40) usleep(1000);
    rl_status status;
    while ((status = CLOSE()) == RL_BUSY) {}
    int called = signs + rides;
    for (int i = 0; i < 8; i++) CHECK(!pthread_join(barriers[i], NULL));
    // The last tap may have left its fare unsettled.
    CHECK(status == RL_OK && signs + rides == called && OPEN(&options) == RL_OK && ride(&sound) == RL_PAID);
}

// Rust panics if the clock cannot be read.
static _Thread_local bool clock_fails_once;

int clock_gettime(clockid_t clock, struct timespec *time) {
    int (*real)(clockid_t, struct timespec *);
    *(void **)&real = dlsym(RTLD_NEXT, "clock_gettime");
    if (!clock_fails_once) return real(clock, time);
    clock_fails_once = false;
    return -1;
}

static int sign_and_break_clock(void *context, const uint8_t *id, const uint8_t *fare, size_t size, uint8_t *to) {
    sign(context, id, fare, size, to);
    return clock_fails_once = true;
}

// Nobody reads its log either, so a write to that raises SIGPIPE.
static void panics(void) {
    int log[2];
    CHECK(!pipe(log) && !close(log[0]) && dup2(log[1], STDERR_FILENO) > 0);
    CHECK(OPEN(&options) == RL_OK);
    rl_tap tap = sound;
    tap.sign = sign_and_break_clock;
    SAYS(ride(&tap), RL_STOPPED, "has a fault");
    SAYS(TAP(&sound), RL_STOPPED, "has a fault");
    CHECK(signs == 1 && CLOSE() == RL_OK);
    clock_fails_once = true;
    SAYS(OPEN(&options), RL_STOPPED, "has a fault");
    CHECK(gate == 0 && OPEN(&options) == RL_OK && ride(&sound) == RL_PAID);
}

// The wallet's key has the card CARD of ACCOUNT. The refund service's key is HOLD_KEY.
static void cards_and_holds(void) {
    rl_tap plain = sound;
    sound.account = getenv("ACCOUNT"), sound.card = getenv("CARD");
    CHECK(OPEN(&options) == RL_OK && ride(&sound) == RL_PAID);
    rl_tap tap = sound;
    tap.price = 9000;
    CHECK(ride(&tap) == RL_DENIED && CLOSE() == RL_OK);

    options.hold_key = getenv("HOLD_KEY"), options.hold_payees = options.hold_key, options.hold_seconds = 49 * 3600;
    SAYS(OPEN(&options), RL_BAD_CALL, "48 hours");
    options.hold_seconds = 3600;
    CHECK(OPEN(&options) == RL_OK);
    SAYS(TAP(&plain), RL_BAD_CALL, "makes holds");
    tap = sound, tap.open = jam;
    CHECK(ride(&tap) == RL_OPEN_FAILED);
    until(&is_settled);
    CHECK(!strcmp(outcome, "released") && !strcmp(settled_id, last_id));
}

// The wallet's key has replaced the first key of ACCOUNT.
static void changed_key(void) {
    sound.account = getenv("ACCOUNT");
    CHECK(OPEN(&options) == RL_OK && ride(&sound) == RL_PAID);
    sound.account = options.merchant;
    CHECK(ride(&sound) == RL_DENIED);
}

int main(int argc, char **argv) {
    CHECK(argc == 7);
    options = (rl_options){
        .gateways = argv[2],
        .genesis = argv[3],
        .folder = argv[4],
        .merchant = argv[5],
        .bearer = getenv("RIDGELINE_TOKEN"),
        .refunds = getenv("RIDGELINE_REFUNDS"),
        .refunds_bearer = getenv("RIDGELINE_REFUNDS_TOKEN"),
        .settled = settled,
        .context = &options,
    };
    uint8_t label[19] = "\x40\6\0\0\0wallet";
    label[11] = (uint8_t)atoi(argv[6]);
    size_t size = sizeof key;
    EVP_Digest(label, sizeof label, seed, NULL, EVP_sha256(), NULL);
    card = EVP_PKEY_new_raw_private_key(EVP_PKEY_ED25519, NULL, seed, sizeof seed);
    CHECK(EVP_PKEY_get_raw_public_key(card, key, &size));
    sound = (rl_tap){.key = key, .price = 3, .sign = sign, .open = open_barrier, .context = card};

    const char *names[] = {"bad input", "failing callbacks", "a slow callback", "threads", "panics", "cards and holds",
                           "a changed key", "a late turn"};
    void (*stories[])(void) = {bad_input, failing_callbacks, slow_callback, threads, panics, cards_and_holds,
                               changed_key, late_turn};
    for (size_t i = 0; i < sizeof names / sizeof *names; i++) {
        if (!strcmp(names[i], argv[1])) stories[i]();
    }
    CHECK(rides > 0);
    printf("%d\n", 3 * rides);
    rl_gate_close(gate, NULL, 0);
}
