// A fare gate, in full. ridgeline_gate.h says what each call means.
//
//     cc gate.c -I../include -L../lib -Wl,-rpath,$PWD/../lib -lridgeline_gate -lcrypto -o gate
//     export RIDGELINE_TOKEN=rlt_… RIDGELINE_REFUNDS=http://127.0.0.1:8090 RIDGELINE_REFUNDS_TOKEN=rlt_…
//     echo "0 250" | ./gate http://127.0.0.1:8080 network/genesis.json gate-state toll1…
//
// Each line of input is a tap: a demo wallet's number, and the fare. Each line of output is what the gate does.
// In place of the refund service, RIDGELINE_TILL is a demo wallet's number, a colon, and the merchant's card for it.

#include <inttypes.h>
#include <openssl/evp.h>
#include <ridgeline_gate.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

// Anyone can work these keys out. A real card signs for itself, and the gate never sees its key.
static void demo_seed(uint64_t wallet, uint8_t seed[32]) {
    uint8_t label[19] = "\x40\6\0\0\0wallet";
    for (int i = 0; i < 8; i++) label[11 + i] = (uint8_t)(wallet >> 8 * i);
    EVP_Digest(label, sizeof label, seed, NULL, EVP_sha256(), NULL);
}

static int sign(void *card, const uint8_t *id, const uint8_t *fare, size_t fare_size, uint8_t *signature) {
    (void)fare, (void)fare_size;
    size_t size = 64;
    EVP_MD_CTX *signer = EVP_MD_CTX_new();
    int is_signed = signer && EVP_DigestSignInit(signer, NULL, NULL, NULL, card) == 1 &&
                    EVP_DigestSign(signer, signature, &size, id, 32) == 1;
    EVP_MD_CTX_free(signer);
    return is_signed;
}

static int open_barrier(void *card, const char *fare_id) {
    (void)card, (void)fare_id;
    return printf("open\n") > 0;
}

static void settled(void *context, const char *fare_id, const char *outcome) {
    (void)context, (void)fare_id;
    printf("late: %s\n", outcome);
}

static int fail(const char *why) {
    fprintf(stderr, "%s\n", why);
    return EXIT_FAILURE;
}

int main(int argc, char **argv) {
    if (argc != 5) return fail("usage: gate GATEWAY_URL[,SPARE_URL] GENESIS_FILE STATE_FOLDER MERCHANT_ADDRESS");
    setvbuf(stdout, NULL, _IOLBF, 0);
    rl_options options = {
        .gateways = argv[1],
        .genesis = argv[2],
        .folder = argv[3],
        .merchant = argv[4],
        .bearer = getenv("RIDGELINE_TOKEN"),
        .reference = "gate-17",
        .refunds = getenv("RIDGELINE_REFUNDS"),
        .refunds_bearer = getenv("RIDGELINE_REFUNDS_TOKEN"),
        .settled = settled,
    };
    uint8_t seed[32], key[32];
    const char *till = getenv("RIDGELINE_TILL");
    if (till && *till) {
        if (!strchr(till, ':')) return fail("RIDGELINE_TILL must be WALLET:CARD");
        demo_seed(strtoull(till, NULL, 10), seed);
        options.till_seed = seed;
        options.till_card = strchr(till, ':') + 1;
    }
    rl_gate gate;
    char message[512], line[128];
    if (rl_gate_open(&options, &gate, message, sizeof message) != RL_OK) return fail(message);

    while (fgets(line, sizeof line, stdin)) {
        uint64_t wallet, price;
        if (strchr(line, '-') || sscanf(line, "%" SCNu64 " %" SCNu64, &wallet, &price) != 2) {
            return fail("a tap is a wallet and a fare");
        }
        demo_seed(wallet, seed);
        size_t key_size = sizeof key;
        EVP_PKEY *card = EVP_PKEY_new_raw_private_key(EVP_PKEY_ED25519, NULL, seed, sizeof seed);
        if (!card || EVP_PKEY_get_raw_public_key(card, key, &key_size) != 1) return fail("OpenSSL has no Ed25519");

        rl_tap tap = {.key = key, .price = price, .sign = sign, .open = open_barrier, .context = card};
        rl_status status = rl_gate_tap(gate, &tap, message, sizeof message);
        EVP_PKEY_free(card);
        if (status == RL_STOPPED) return fail(message);
        // After any other error the gate goes on, since it may have fares to refund.
        if (status < 0) fprintf(stderr, "%s\n", message);
        if (status != RL_PAID) printf("closed: %s\n", status < 0 ? "out of service, use another gate" : message);
    }
    return rl_gate_close(gate, message, sizeof message) == RL_OK ? EXIT_SUCCESS : fail(message);
}
